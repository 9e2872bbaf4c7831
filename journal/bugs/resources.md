# Memory and time

**Invariant:** No input exceeds a node's memory limit or its stack, or stalls the thread of its links.

## K31: a node exceeds its memory limit

**Found by:** The memory benchmark, run by a model.

**Symptom:** A node exceeded `--memory-limit-mib 128` by 45%. A load of 800,000 rows with `md5` texts reached 242 MiB of
anonymous memory.

**Cause:** There are several. After it has freed a large block, glibc serves blocks of up to 32 MiB from its heaps, and
keeps them after they are freed. The budget has released those bytes, so the next query adds to them. Compaction is the
subject of [STORAGE-5](durability.md#storage-5-compaction-took-four-times-the-memory-limit).

**Fix:** Partial. Under a limit of at most 512 MiB, a block above 1/128 of the limit is mapped by itself. In one trial with
that threshold, a sparse model peaked at 99 MiB instead of 133. The process itself, mapped files, recent rows and function
calls are still outside the limit.

**Cost:** Under such a limit, large allocations take page faults. The time was not measured.

**Test:** `large_freed_blocks_return_to_the_system_at_once`, and `known_bug_process_exceeds_the_memory_limit` for the rest, in
`crates/cutwise/tests/integration/memory_limit.rs`.

## clients-12, sql-3: nested joins overflow the stack

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** 2,000 joins without `ON` aborted the node.

**Cause:** sqlparser's `parse_joins` recurses without its counter.

**Fix:** The parser runs on a stack sized by the token bound, which now includes unclosed groups. Over 1,000 joins in
one item are refused before parsing, which bounds the touched stack.

**Cost:** None: a plan has at most 400 levels.

**Test:** `crates/cutwise/tests/integration/deep_statements.rs`, `crates/sql/tests/integration/limits.rs`.

## clients-13, sql-3: a long array type overflows the stack

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `int[][]...` with 300,000 pairs aborted the node.

**Cause:** Brackets did not count toward the depth of the tree.

**Fix:** They count.

**Cost:** None.

**Test:** `crates/cutwise/tests/integration/deep_statements.rs`, `crates/sql/tests/integration/limits.rs`.

## clients-17: the query log kept whole error messages

**Found by.** The independent clients tester, a model.

**Symptom.** 70 failed casts of 10 MB held 724 MiB.

**Cause.** A message quotes its whole input.

**Fix.** The logs keep 16,384 characters.

**Cost.** None.

**Test.** `requests::query_log_has_neither_quoted_passwords_nor_long_messages` in `crates/engine`, which failed before
the fix.

## clients-22: long number template

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `to_char(1, repeat('9', 65535))` got `XX000`.

**Cause:** `format!` panics on a width above 65,535.

**Fix:** The padding is built separately.

**Cost:** None.

**Test:** `crates/differential/tests/slt/literals.slt`.

## clients-3: cloning a syntax tree overflows the stack

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A window or a signalling query with thousands of operands aborted the node.

**Cause:** sqlparser's derived `Clone` recurses once for each operator, and the token limit suited only `Drop`.

**Fix:** `check_tree_depth` returns its bound, and `SyntaxTree` runs the parser, the binder and the drop on a stack
sized by it. The review also bounded chains of named windows and the depth of bound expressions.

**Cost:** A statement with long expressions maps a stack segment. Two new limits: 400 named windows, and 1,000 nested
calls.

**Test:** `crates/cutwise/tests/integration/deep_statements.rs`, `crates/sql/tests/integration/limits.rs`.

## clients-5: client input was outside the memory limit

**Found by.** The independent clients tester, a model.

**Symptom.** A node with a limit of 128 MiB reached over 1 GiB.

**Cause.** Prepared statements, parameters and `COPY` messages reserved nothing.

**Fix.** They reserve an estimate, and so does each message of over 64 KiB as soon as its length arrives. `COPY` messages are
decoded in chunks of 1 MiB, and each field is charged after it is unescaped.

**Failed attempt.** An estimate from the raw chunk did not see separators or exponents that were written as escapes.

**Cost.** Each `COPY` field is scanned for the estimate. Not timed. A message that exceeds the free memory gets `53200`.

**Test.** The three `test_*_against_the_memory_limit` tests in `tests/operations/test_sessions.py`.

## clients-8: one parameter stopped the node for seconds

**Found by.** The independent clients tester, a model.

**Symptom.** Other sessions waited 8 s, and links went down.

**Cause.** Parameters, literals with large exponents and results were converted on the links' thread.

**Fix.** Their estimated memory decides whether they move to another thread. The conversion of one value still runs to
its end after a cancellation.

**Cost.** A thread switch for each 256 KiB of a large result. Not timed.

**Test.** `test_timeout_interrupts_the_decoding_of_a_parameter` in `tests/operations/test_sessions.py`.

## clients-lead: savepoints were outside the memory limit

**Found by.** The independent clients tester, a model, by reading.

**Symptom.** None was observed.

**Cause.** Each savepoint keeps its own list of inserted batches and its own set of deleted rows.

**Fix.** A savepoint reserves both. Rows stay shared, because a transaction with a savepoint does not spill.

**Cost.** `SAVEPOINT` can get `53200`.

**Test.** `requests::savepoints_count_against_the_memory_limit` in `crates/engine`.

## A join with a temporary table aborted the node

- **Found by:** The independent client tester, a model.
- **Symptom:** Two million integers took over 768 MiB under a limit of 128 MiB.
- **Cause:** The rows became part of the plan, which is copied several times, without a reservation.
- **Fix:** The statement reserves six copies of them before it converts them.
- **Cost:** Such a query gets `53200` above about 400 bytes of free budget for each value.
- **Test:** `requests::temporary_rows_in_a_plan_count_against_the_memory_limit` in the engine. Only the tester's script was run without the
  fix.

## A transaction's key check stalled its node in every query

**Found by.** The independent core tester, a model, in the fix of writes-12.

**Symptom.** After a transaction had inserted 4 million keys and another had committed as many, each query of the first
stopped the node for 0.9 to 2.8 s.

**Cause.** The overlay of uncommitted rows compared the keys on the links' thread, and did not record its progress. The
insertion also allocated and freed one block for each key.

**Fix.** The check runs on a compute thread, in slices of 65,536 rows, and records how far it got. The insertion's set
of keys holds row indexes.

**Cost.** A query of a transaction's own writes switches threads once more. Beyond 65,536 inserted keys, the check reads
every newly committed key once.

**Test.** `write_set::tests::query_checks_each_committed_key_once` in `crates/engine`. Only the tester's timed script
shows the thread.

## A short `INSERT` evaluates defaults on the links' thread

Found by an independent tester of variants of earlier bugs, a model.

- **Symptom:** 400 rows with `DEFAULT factorial(30000)` stalled a node for 37 s.
- **Cause:** a short `INSERT` of literals was bound inline, whatever its defaults and conversions cost.
- **Fix:** it is bound inline only with at most 64 cells and 64 defaults, which are literals or like `now()`.
- **Test:** `only_an_insert_without_computation_is_cheap_to_bind`. It needs the new signature, so only the tester's script was run without the fix.
- **Cost:** other short insertions switch threads once more.

## Descriptions of prepared statements are outside the memory limit

Found by an independent tester of variants of earlier bugs, a model.

- **Symptom:** 2,500 statements of 1,600 columns took 559 MiB at a limit of 128 MiB.
- **Cause:** only the text and its syntax tree were reserved.
- **Fix:** the description is reserved too.
- **Test:** `descriptions_of_prepared_statements_count_against_the_limit`.
- **Cost:** such a statement can get `53200`.

## A short GRANT takes hundreds of MiB

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A 13 KB `GRANT` of 1,500 tables to 1,500 roles took 431 MiB.

**Cause:** The list of objects is copied for each grantee.

**Fix:** The parser refuses more than 100,000 pairs with `54000`.

**Cost:** Larger grants need several statements.

**Test:** `oversized_statements_are_refused` in `crates/sql/tests/integration/limits.rs`.

## marginals-1: tables outside the memory limit

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A model of 1,104 rows took 1,334 MiB under a limit of 128 MiB, or aborted the node.

**Cause:** A stored message was reserved after its allocation. Transient messages, outside messages, sparse products,
hash tables, copies and wide mantissas were never reserved.

**Fix:** A computed or copied table reserves its bytes first and owns the reservation. Scratch data and mantissas are
reserved in steps of 16 KiB. The kernel checks for cancellation. 

After that fix, `most_probable_states` still took 217 MiB of anonymous memory under a limit of 128 MiB on one factor of a
million rows, and 133 MiB on sparse factors. The loader now reserves the cells of each table and the variables' names.
The variables of concatenated models, growing hash tables, and the first encoding of a merge stage's residual are reserved too.
Later encodings, and a residual while it is decoded, are not.

**Cost:** A model whose intermediate tables exceed the limit now gets `53200` where it used to be answered. The time was
not measured.

**Test:** `intermediate_products_are_charged_to_the_budget` in `crates/inference/tests/integration/reuse.rs`, and the
tests in `crates/inference/src/contract.rs` and `load.rs`.

## plans-2: an aggregate of a fragmented table does not spill

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A duplicate check on 1.5 million rows a node failed with `53200` at 128 MiB, although one node with all
rows answered it.

**Cause:** A merging `ToOwner` held its whole input and output.

**Fix:** An input above 1/8 of the budget is recomputed if its rows cannot vary. Only groups with shared keys are held.
The others stream through a merging aggregate, which can spill.

The script's `count(DISTINCT id)` is planned as a `Reduce`, and still failed after that fix. The senders and the root
of a `Reduce`, and stages with a blocking operator, now write large outputs to checksummed spill files. The root merges
spilled groups once, with the aggregate operator.

A `Shuffle` or `Broadcast` now spills its input and its output too. Each payload ends with a flag that tells whether it is
its sender's last. The receivers acknowledge every other one, so that one block of each sender is in transit. A `ToNode`,
and the rows with shared keys of a `ToHolders` or `ToOwner`, are still held.

**Cost:** Such an input is aggregated up to three times. Other outputs above 1/8 of the budget, and received rows
above 1/16, need the disk. A nonempty payload of a broadcast or a keyed exchange has one more byte. The time was not measured.

**Test:** `groups_beyond_the_memory_spill_and_shared_groups_are_merged` and
`the_senders_and_the_root_of_a_reduction_spill`, whose first query was an expected failure, in `crates/engine/tests/integration/stages.rs`.
`the_senders_and_receivers_of_a_shuffle_spill` and `the_root_and_receivers_of_a_broadcast_spill` in that file both failed
with `53200` without the fix.

## plans-3: a temporary table takes down links

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A join with a temporary table of a million rows silenced its node for 3.5 s in every attempt.

**Cause:** The rows are a part of the plan, which was compressed on the thread of the links.

**Fix:** Reading the table, and encoding, compressing, decompressing and decoding a large program run on compute
threads. The plan is still cloned on the thread of the links, so the inlined tables are limited to 2^22 values.

**Cost:** A query beyond that limit gets `54000`.

**Test:** `only_a_short_program_is_compressed_and_decompressed_on_the_calling_thread` in
`crates/job/src/program_cache.rs`.

## plans-4: a large program reports corruption

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A join with a temporary table of over 64 MiB failed with `XX001` after 14 s.

**Cause:** Only the receivers applied `MAX_PROGRAM_BYTES`.

**Fix:** The coordinator checks it before it starts the job, and reports `54000`.

**Cost:** None.

**Test:** `the_sender_refuses_a_program_that_no_rank_would_decompress` in `crates/job/src/program_cache.rs`.

## plans-5: small holder indexes fill the memory

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** 24 indexes of 90,000 keys took 45 of 50 MB, and statements failed with `53200` on an idle cluster.

**Cause:** An index of under 100,000 keys was never evicted. Nor were holder maps, or the leader's directories.

**Fix:** That minimum applies only while all indexes together take at most 1/32 of the budget. A holder map is now loaded
and evicted with its keys, from the file that it already had. Above that share, directories are evicted last.

**Failed attempt:** The first fix left 288,326 of 504,326 bytes, and its test's bound was relaxed. Holder maps were
suspected, but that test has no shared key: the bytes were one directory of 24,000 keys. The strict bound is back.

**Cost:** Under memory pressure, indexes are read from the disk again. For a minute after the eviction of a directory, a
query with new keys takes one more round trip, and then the directory crosses the links again. The changes of a map
since its last rewrite, at most 1/16 of it, stay in memory.

**Test:** `small_indexes_are_evicted_if_they_fill_the_memory`, `holder_maps_of_shared_keys_are_evicted` and
`evictions_at_any_time_change_no_answer` in `crates/engine/tests/integration/stored_metadata.rs`. With the second test's
data on running nodes, the leader kept 322,014 of 538,014 bytes before the fix, and none after it.

## A recursion handles whole iterations on the thread of the links

**Found by:** An independent tester, a model, by reading. No failure was observed.

**Cause:** `iterate_to_fixpoint` deduplicated and concatenated its rows on that thread, and did not reserve the
concatenation.

**Fix:** Both run on compute threads, and the concatenation is reserved.

**Cost:** A recursion across nodes needs twice the bytes of its rows in the budget.

**Test:** None shows the stall. The existing tests of recursions cover the results.

## The query log keeps large plans outside the memory limit

Found by an independent tester of variants of earlier bugs, a model.

- **Symptom:** 150 queries with an array of 4 MB left 806 MiB resident at a limit of 128 MiB.
- **Cause:** each of 100 records kept its plan with the constants.
- **Fix:** a record omits a plan with over 128 KiB of constants.
- **Test:** `query_log_keeps_no_plan_with_large_constants`.
- **Cost:** the dashboard has no plan for such a query, and `predicted_rounds` is NULL.

## A repeated array parameter is outside every limit

Found by an independent tester of variants of earlier bugs, a model.

- **Symptom:** 150 uses of 100,000 elements took 6.5 GB.
- **Cause:** each use expands to one node for each element.
- **Fix:** each use after the first counts toward the limit of 1,000,000 nodes.
- **Test:** `repeated_array_parameter_counts_against_the_node_limit`.
- **Cost:** such a statement gets `54000`.

## Repeated text in a temporary table aborted its node

- **Found by:** The independent tester of the SQL fixes, a model.
- **Symptom:** A join with 50,000 temporary rows that share one text of 20 KB ended a node with a limit of 128 MiB.
- **Cause:** The reservation counted the text once, but the serialized plan has it for each row.
- **Fix:** The reservation counts each value.
- **Cost:** Such a query is refused with `53200` sooner.
- **Test:** `large_writes::repeated_text_of_a_temporary_table_counts_for_each_row`.

## sql-4: normalization ignores cancellation

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A core stayed busy for minutes after a timeout.

**Cause:** Each filter grew at each projection below it, and no pass checked for cancellation.

**Fix:** Substitutions are measured before they are built, and share one budget and a depth bound; a filter beyond them
stays where it is. Decorrelation, simplification, filter pushdown, copies and depth checks test for cancellation.

**Cost:** A filter over 250 levels of computed columns is applied later.

**Test:** `crates/cutwise/tests/integration/deep_statements.rs`, `crates/sql/tests/integration/limits.rs`.

## A large fragment can be neither truncated nor restored

Found by the independent operations tester, a model.

- **Symptom:** `TRUNCATE` of 8 million rows failed with `53200` at 128 MiB.
- **Cause:** a deletion collected its row ids as a result, and the transaction reserved 16 bytes for each.
- **Fix:** a local deletion without `RETURNING` streams the ids into a bitmap. That alone failed on the reservation, which now counts ranges of ids.
- **Test:** `deletion_does_not_collect_its_row_ids`.
- **Cost:** one more pass over the ids. Its time was not measured.
