# Transactions and keys

**Invariant:** A transaction reads one snapshot and is applied once or not at all, its keys hold, and its client learns the true outcome.

## K15: An insert that is repeated on another home is stored twice

- **Found by:** Earlier reviews by models. The independent history tester, a model, reproduced it.
- **Symptom:** After `40003`, a client repeated its `INSERT` with `ON CONFLICT DO NOTHING` on another node, as the manual allowed.
- **Cause:** An `INSERT` writes to the connected node, and a key is unique only within a home.
- **Change:** The error names the home, and it and the manual say to repeat the write only there. The original script still fails.
  The second home cannot tell a repetition from a new row without asking the first, which may be cut off.
- **Test:** `key_is_not_added_while_a_home_may_have_an_unconfirmed_write` checks the message.
- **Cost:** None; only a message changed.
- **Later:** A replica candidate [recognizes the repetition](../design/repeated-inserts.md), and a role can have a fixed home.

## clients-11: a request kept its `DELETE` after a failed `COPY TO`

**Found by.** The independent clients tester, a model.

**Symptom.** The export failed with `22P02`, and the deleted rows were gone.

**Cause.** The request committed before the lazy stream of the export ran.

**Fix.** `finish_copy` commits after the transfer in both directions. In the extended protocol, `COPY FROM` commits only
if `Sync` follows `CopyDone`, and then before `CommandComplete`, because tokio-postgres reads no later error.

**Cost.** An extended-protocol `COPY` checks the keys of its first 16 MiB early.

**Test.** `requests::request_does_not_commit_before_its_export_has_succeeded` in `crates/engine`, which failed before
the fix.

## clients-2: a committed write got `57P01`

**Found by.** The independent clients tester, a model.

**Symptom.** SIGTERM during a write with parameters gave `57P01`, and the row was stored.

**Cause.** The connection stopped between `Execute` and `Sync`.

**Fix.** After an `Execute`, a shutdown waits for `Sync`, and a buffered message precedes a termination.

**Cost.** A client that sends no `Sync` delays the exit until the deadline of 3 s.

**Test.** `test_shutdown_answers_the_sync_of_a_committed_write` in `tests/operations/test_sessions.py`.

## clients-lead: transaction commands differed from PostgreSQL

**Found by.** The independent clients tester, a model.

**Symptom.** `SHOW transaction_isolation` gave `read committed` under `REPEATABLE READ`. `ROLLBACK TO` outside a block
gave `3B001`. `DECLARE` failed in a request of several statements, and so did a write to a temporary table in a
read-only transaction.

**Cause.** The level was a constant setting, and the other checks were too broad.

**Fix.** The setting follows the transaction, whose level can change only before its first query or savepoint. The
checks are those of PostgreSQL.

**Cost.** None.

**Test.** `requests::transaction_commands_have_the_results_of_postgresql` in `crates/engine`.

## A refused commit kept its locks while its node could not write

- **Found by:** The independent core tester, a model.
- **Symptom:** After DDL with rows failed on a node with an unwritable log, the altered table was refused on all nodes without a bound.
- **Cause:** The node learned the outcome of its own transaction only by a write to its log.
- **Fix:** The commit checks that the node is writable before it takes a lock, and the process remembers a transaction that ended before it
  logged its rows.
- **Limit:** A node that restarts during the commit still needs its log to decide.
- **Cost:** One more acquisition of the write lock for each transaction with DDL and rows.
- **Test:** `ddl_recovery::transaction_of_a_node_that_cannot_write_leaves_no_lock` in the engine, which failed before the fix.

## A retried routed INSERT copied unconfirmed rows

- **Found by:** The independent core tester, a model.
- **Symptom:** 5 of 299 statements returned and stored a row that the session's next query did not see.
- **Cause:** A retry reads pending entries, and relies on its own entry to follow them in the log. A routed write logs its entry on another
  home.
- **Fix:** `release_retry_locks` waits for the confirmation of those entries whenever a retry ends without an entry in the same log. It
  replaces two copies of that logic for errors.
- **Cost:** One round trip to a replica, in such a retry only.
- **Test:** `statement_races::retry_of_a_routed_insert_copies_only_confirmed_rows` in the engine, which failed before the fix.

## A routed statement did not start again when the `is_readable` list changed

- **Found by:** The independent core tester, a model.
- **Symptom:** A routed `UPDATE`, or a query of a transaction with routed writes, got `57P03` after 10 s, with the advice to add
  the predicate that it had.
- **Cause:** The home ran a bound plan, and did not know which nodes the binder had seen as readable.
- **Fix:** The step carries those nodes. The home watches them while it reads, which precedes every effect, and replies
  `UnreadableHomes` without failing its transaction. The client's node binds again without them.
- **Cost:** A change of the wire format. The home logs the abandoned step as refused.
- **Test:** `readable_nodes::routed_statement_starts_again_when_a_selected_node_fails`, which failed before the fix.

## TRUNCATE of two tables removed half of a transaction

- **Found by:** The independent core tester, a model.
- **Symptom:** Beside transactions that insert into both tables, `TRUNCATE a, b` kept a transaction's row in `a` and deleted its row in `b`.
- **Cause:** Each table was read from a snapshot of its own.
- **Fix:** All tables are read from one snapshot.
- **Cost:** The row ids of all tables are in memory at once.
- **Test:** `statement_races::truncate_of_two_tables_removes_all_or_none_of_a_transaction` in the engine, which failed before the fix.

## A large `INSERT ... SELECT` stores its rows twice

Found by the independent clients tester, a model.

- **Symptom:** the tag said 300,000 rows, and the table had 600,000. It is a regression of [A fence kept filters and aggregates out of a join](rewrites.md#a-fence-kept-filters-and-aggregates-out-of-a-join), and was in no release.
- **Cause:** the second run, with fences, restored the transaction's writes but kept its bulk loads.
- **Fix:** every restart of a statement discards both.
- **Test:** `rows_that_spill_before_a_fence_is_needed_are_stored_once`. The tester's script failed without the fix.
- **Cost:** none.

## ON CONFLICT missed a key that its transaction had deduplicated

- **Found by:** The independent tester of the fix of writes-13, a model.
- **Symptom:** After `DELETE` of a duplicate and `ADD PRIMARY KEY`, an upsert inserted the key again, and the commit got `40001`.
- **Cause:** The lookup returned one committed row for each key, which could be the deleted duplicate.
- **Fix:** The lookup skips the rows that the transaction has deleted.
- **Cost:** Each key check first marks those rows. That was not measured.
- **Test:** `upsert_finds_the_row_that_remains_of_a_duplicated_key`.

## history-3: an `UPDATE` that changed no key failed with `23505`

**Found by.** The independent history tester, a model.

**Symptom.** Concurrent increments in blocks sometimes got `23505` instead of `40001`.

**Cause.** The update deleted the row in one snapshot and checked the key in a later one, which had another
transaction's new version.

**Fix.** Before it reports a duplicate, `upsert_rows` checks that the rows that the transaction deleted are still live.

**Cost.** None without an error.

**Test.** `key_checks::new_version_of_a_deleted_row_is_a_conflict_and_not_a_duplicate` in `crates/engine`, which failed
before the fix.

## A block could not read a table after a large INSERT for another home

- **Found by:** The independent protocol tester, a model.
- **Symptom:** After `INSERT ... SELECT` of 20 MB for another home, a query of the table in the same block got `0A000`. A local `INSERT` has
  no such limit.
- **Cause:** A large `INSERT` travels in parts, as a `COPY` does. The home could not tell them apart, and moved the rows to a bulk load.
- **Fix:** Each part says whether it must stay readable.
- **Cost:** A new link protocol. Such rows must fit the home's memory limit, as those of a local `INSERT` in a block must.
- **Test:** `routed_writes::large_routed_insert_can_be_read_in_its_block`, which was marked as expected to fail.

## A routed DELETE committed and dropped its RETURNING rows

- **Found by:** The independent protocol tester, a model.
- **Symptom:** A result of 100 MB gave `40003`, and the rows were deleted.
- **Cause:** The home committed before it encoded a reply that exceeded the message limit.
- **Fix:** The home checks the size before the commit, and fails with `54000`.
- **Cost:** A result above about 31 MiB is encoded twice.
- **Test:** `routed_writes::result_above_the_message_limit_is_refused_before_the_commit` in the engine, which failed before the fix.

## REPEATABLE READ read several snapshots

- **Found by:** The independent protocol tester, a model.
- **Symptom:** Two `INSERT`s into a temporary table saw a transfer between them, so balances totalled 200 instead of 100. 7d8482e refused
  such writes.
- **Cause:** Only queries and exports counted their snapshot.
- **Fix:** The three functions that take a snapshot count it.
- **Cost:** None.
- **Test:** `transactions::repeatable_read_counts_every_statement_that_reads_a_table` in the engine, which failed before the fix.

## `cutwise sql` reported success for a block without `COMMIT`

**Found by.** A model that reviewed the commands.

**Symptom.** `cutwise sql 'BEGIN; INSERT ...'` printed the row count and exited with 0, but stored nothing.

**Cause.** The connection closed inside the block, which rolls it back.

**Fix.** The command refuses, before it sends anything, a text that ends inside a block that may have written.

**Cost.** None.

**Test.** `outcomes::sql_refuses_a_write_in_a_block_that_never_ends` in `crates/cutwise`.

## A partition delayed every upsert by 3 s

Found on processes by the independent tester, a model. Two homes were cut off while a write to several homes had priority.
Each later upsert that replaced a row of that table there took 3.0 s instead of under 0.1 s.

**Cause.** A change of rows waits up to 3 s for a write with priority to leave the catalog. A minority's catalog does not change
until the partition ends, so each statement waited in full.

**Fix.** A home waits only while it reaches a majority of the voters. Only the success of the write with priority depends on the wait.

| Rejected by reasoning | Why |
| --- | --- |
| Wait only if the write's coordinator is reachable | It may be on the same side, where it cannot abort the write |
| Wait once for each write | A long write would lose its priority after 3 s |

**Test.** `a_minority_does_not_delay_upserts_for_a_write_with_priority`.

## writes-12: a transaction saw one key twice

**Found by.** The independent writes tester, a model.

**Symptom.** A transaction inserted key 5, another session committed key 5, and the first read and deleted both rows.

**Cause.** `overlay_snapshot` detected conflicts only of deleted rows.

**Fix.** `TableWrites` records up to which committed row id its keys were checked. Each read and insertion compares them
with later rows, and gives `40001` for a match. It reads the keys of the smaller side, so neither a long transaction nor
a concurrent bulk load is scanned for each statement.

**Cost.** A key lookup in statements that follow a concurrent insertion. Not timed.

**Test.** `key_checks::transaction_never_sees_its_key_in_another_session_s_row` in `crates/engine`, which failed before
the fix.

## writes-14: a single statement that read another node failed with `40001`

**Found by.** The independent writes tester, a model.

**Symptom.** With four clients, 45% of the updates of one row failed if their subquery read another node.

**Cause.** A query of other nodes released the retry locks, so all five attempts were optimistic.

**Fix.** A retry waits for unconfirmed entries and keeps its locks for 3 s of its query. A longer query releases them
and can still get `40001`; otherwise an unreachable node would block the table's writers. A retry that read unconfirmed
rows also returns a data error only after their confirmation.

**Cost.** A retry blocks the table's conflicting writers for up to 3 s more.

**Test.** `key_checks::single_statement_that_reads_another_node_is_retried_until_it_succeeds` in `crates/engine`, which
failed before the fix.

## writes-19: a retry changed `now()` within one transaction

**Found by.** The independent writes tester, a model.

**Symptom.** A contended `SELECT now(); UPDATE ... RETURNING now()` returned two values.

**Cause.** The retry built a new transaction with only the settings. That also closed the request's holdable cursors.

**Fix.** It keeps the start time and the cursors.

**Cost.** None.

**Test.** The tester's `writes_retry_changes_now.py`.

## writes-6: an upsert did not check a key that it assigned

**Found by.** The independent writes tester, a model.

**Symptom.** `ON CONFLICT (id) DO UPDATE SET id = 2` left key 2 twice in a temporary table. In a block, `COMMIT` gave
`40001`.

**Cause.** Only the proposed rows were compared with existing keys, not the updated ones.

**Fix.** `upsert_rows` checks the rows that it writes. As in PostgreSQL, rows are handled in order, so an updated row
frees its key for later rows. A repeated key whose `WHERE` is false no longer gives `21000`.

**Cost.** `DO UPDATE` looks up its keys twice. Not timed.

**Test.** `key_checks::upsert_checks_the_keys_that_it_assigns` in `crates/engine`, which failed before the fix.

## writes-7: a request of several statements read its duplicate keys

**Found by.** The independent writes tester, a model.

**Symptom.** A request inserted an existing key, summed the table, deleted its rows and committed a doubled sum.

**Cause.** Keys were checked at the statement only inside `BEGIN`, and the store checks only the rows that survive.

**Fix.** The check is deferred only if the statement is the whole transaction. A routed step tells its home the same in
`is_in_block`. Rows that follow the first 16 MiB of a `COPY` are still checked at the commit; no statement can read
them.

**Cost.** Each keyed `INSERT` of a request or pipeline pins the fragment, as in a block. Not timed.

**Test.** `key_checks::duplicate_key_fails_its_statement_in_a_request_of_several` in `crates/engine`, which failed
before the fix.
