# Schema changes

**Invariant:** A statement uses the current definitions, and DDL commits together with the rows of its transaction.

## K11: A cut-off node wrote to the predecessor of a recreated table

- **Found by:** The developers, models, who had documented it as a limit.
- **Symptom:** Its acknowledged rows were only in `NAME_dropped_ID`.
- **Cause:** The name was free as soon as the DROP had committed.
- **Fix:** The catalog remembers which nodes have not confirmed a dropped name, and its reuse is a redefinition. A DROP by itself
  still succeeds, because it is how a full disk is freed.
- **Cost:** A table cannot be recreated while such a node is unreachable and not declared lost.
- **Test:** `atomic_ddl::name_keeps_its_meaning_while_a_node_that_uses_it_is_cut_off` in the engine, which failed before the fix.

## K17: ADD PRIMARY KEY did not stop writes

- **Found by:** The independent history tester, a model, who reproduced a documented limit.
- **Symptom:** A duplicate was written after the first check, and a timeout skipped the second.
- **Cause:** The key was published first, and removed again if it failed.
- **Fix:** The commit locks the table, drains its homes and validates before it publishes the key. See
  [atomic-ddl.md](../design/atomic-ddl.md).
- **Cost:** Statements on the table wait during the validation.
- **Test:** `atomic_ddl::key_is_not_added_after_a_concurrent_write_has_violated_it` in the engine, which failed before the fix.

## K21: A cut-off node answered with old definitions (partly open)

- **Found by:** The independent history tester, a model, who reproduced a documented limit.
- **Symptom:** It gave the old view's answer after CREATE OR REPLACE VIEW had returned.
- **Cause:** DDL returned without the nodes that it could not reach.
- **Fix:** Replacing or dropping a view, and each change of a name's meaning, needs a lock on every node that could use it.
  See [atomic-ddl.md](../design/atomic-ddl.md).
- **Cost:** A view cannot change while a node is unreachable and not declared lost.
- **Test:** `atomic_ddl::node_that_is_cut_off_during_a_commit_does_not_use_the_old_definition` in the engine, which failed before
  the fix.
- **Later:** [Pruning by old homes](schema-changes.md#a-cut-off-node-pruned-a-rebuilt-table-by-its-old-homes) is fixed.

### What remains, and why

A cut-off node omits an added column from `*`, and still reads a table that was only dropped. A node that holds no copy of a table
likewise gives its old name and columns to a result without rows.

Take two runs in which a part of the grid without a majority is cut off, and a client there runs `TABLE events` on that part's rows. In the
first, nothing else happens. In the second, the majority has acknowledged `ADD COLUMN` or `DROP TABLE`. The part receives the same
messages in both, so it gives the same reply. "Queries that need only their own side of a partition" succeed, so the first run must answer,
with the old definition. The second therefore does too. Only refusing the change prevents that, and the manual says that both
changes succeed beside a partition. The majority cannot tell a dead home from a cut-off one, so one dead node would block both
for every unpinned table, including the `DROP` that frees a full disk.

A scratch build locked dropped names in `Redefinitions::find`. `DROP TABLE` then got `57P03` beside a partition, and also beside one paused
node. Five tests of documented behaviour failed, so it was not kept. Both changes now name the nodes that lack them in a warning.
See `known_bug_cut_off_node_omits_an_added_column` and `known_bug_cut_off_node_reads_a_dropped_table`.

## K50: A transaction kept its DROP and lost its rows

- **Found by:** The independent history tester, a model, who reproduced a documented limit.
- **Symptom:** A transaction moved rows and dropped their source. Its rows conflicted, and were then in neither table.
- **Cause:** DDL and rows had separate commit points.
- **Fix:** They have one. See [atomic-ddl.md](../design/atomic-ddl.md).
- **Cost:** Up to two more catalog changes. A crash at one step keeps the transaction's names locked until its node returns or is
  declared lost.
- **Test:** `atomic_ddl::ddl_and_rows_commit_together_if_their_node_crashes` in the engine, which failed before the fix.

## An added key does not cover the earlier rows of its transaction

Found by an independent tester of variants of earlier bugs, a model.

- **Symptom:** a transaction inserted key 5 and added the key. Another inserted 5. The first then saw both rows, and deleted both.
- **Cause:** its earlier rows were not in the index that detects such a conflict.
- **Fix:** adding the key indexes them. Two rows that others commit can still have one key until the `COMMIT` validates it, because an open transaction locks nothing.
- **Test:** `added_key_covers_the_earlier_rows_of_its_transaction`.
- **Cost:** 40 bytes for each such row.

## A replacement that failed at `COMMIT` aborted a concurrent one

**Found by.** The independent core tester, a model.

**Symptom.** Two transactions ran `DELETE FROM t; INSERT ...`. The first failed with `23505`, and the second with a
false `40001`.

**Cause.** A replacement was counted before the store had accepted it.

**Fix.** It is counted under the write lock, and withdrawn unless its entry is appended. An exclusive lock for the whole
commit was rejected, because it could deadlock with the name locks of DDL.

**Cost.** None.

**Test.** `key_checks::replacement_that_fails_at_its_commit_does_not_abort_another` in `crates/engine`.

## A query in a block failed with 40001 beside DDL

- **Found by:** The independent core tester, a model.
- **Symptom:** 16 of 20 `ADD COLUMN` statements aborted a reader's transaction.
- **Cause:** A query in the mesh whose binding was outdated was repeated only if it was the whole transaction.
- **Fix:** It is bound again, as a local read already was. A restart does not count as a second read under `REPEATABLE READ`.
- **Cost:** None.
- **Test:** `statement_races::query_in_a_block_is_bound_again_after_concurrent_ddl` in the engine, which failed before the fix.

## A rebuild's validation missed concurrent writes

- **Found by:** The independent core tester, a model.
- **Symptom:** A transaction that copied and dropped a table lost an acknowledged write in five cases: a row was inserted and deleted around
  the copy; the read followed DDL without an effect; the writer's node had joined since; it was declared lost since; or the `DROP` was
  retried after an empty copy.
- **Cause:** The validation compared only the first read of each fragment, only on drained homes that it had read. Reads were recorded only
  after an effective change, and a retry cleared them.
- **Fix:** Two different reads of a fragment count as a change. A home that was not started at the read must be empty, and a lost one is
  read again from its replicas. Any DDL statement starts the recording, and a retry keeps the earlier reads.
- **Cost:** One more query in the commit of a rebuild while a home is lost.
- **Tests:** `ddl_recovery::{rebuild_fails_if_*, reads_after_ddl_without_an_effect_count_as_copies}` and
  `statement_races::retry_of_a_drop_remembers_the_empty_copy_before_it` in the engine. Each failed before the fix.

## A foreign key outlived the table that it referred to

- **Found by:** The second independent core tester, a model.
- **Symptom:** After `DROP TABLE parent CASCADE`, the key referred to an unrelated column of the next table of that name.
- **Cause:** A key holds a name and column indexes, and `DropTable` ignored it.
- **Fix:** The transaction first replaces each referring table, so logged changes keep their meaning. A new key expects its
  table's definition, and a commit fails if a key to a table that it drops has appeared.
- **Regression:** A new key then got `40001` beside `ADD COLUMN` on its table, as the next independent tester, a model, found. Its
  expectation is now renewed while the table keeps its names and columns.
- **Remains:** A key that commits between that check and the `DROP`'s proposal, and the keys that earlier releases left.
- **Test:** `ddl_conflicts::foreign_key_does_not_outlive_the_table_that_it_references`, which failed before the fix.
- **Cost:** A `DROP TABLE` also replaces the definitions of the referring tables, and can get `40001` beside a new key.

## A block with a routed write failed with 40001 beside DDL

- **Found by:** The independent tester of the DDL fixes, a model.
- **Symptom:** A block had written to another home. Its next statement failed 11 times beside 50 `ADD COLUMN` statements on a table that it
  only read.
- **Cause:** Only statements that ran on the connected node were bound again. The home failed its transaction, and the connected node
  reported its own check of the catalog as an error.
- **Fix:** The home answers `NewerCatalog` if the binding became outdated before any effect, and keeps its transaction. The connected node
  binds again.
- **Cost:** None.
- **Test:** `ddl_conflicts::routed_block_is_bound_again_beside_an_added_column`, which failed before the fix. It counts the effects of
  queries, updates and insertions after savepoints.

## A cut-off node pruned a rebuilt table by its old homes

- **Found by:** The independent tester of the atomic DDL, a model.
- **Symptom:** After a rebuild had moved a pinned table, `WHERE cutwise_node = 's001'` gave `SELECT 0` and `DELETE 0` on a cut-off
  node. A home that restarted from an old disk likewise denied its own rows, also under local scope.
- **Cause:** A redefinition needs only the table's homes and candidates, because each use was assumed to contact one. A scan
  without homes contacts none.
- **Fix:** `confirm_empty_scans` takes the catalog from the voters, or else from every selected node. A node with rows of the new
  table has its definition, so a query that stays on its side of a partition still succeeds.
- **Rejected, by reasoning:** Requiring every node for a name that gains a home. A `DROP` and a later `CREATE` would need the old
  homes in the catalog, and one dead node would block the rebuild.
- **Regression:** The first version asked the selected nodes with `ConfirmNodeList`, which needs a majority since their start. The next
  independent tester, a model, showed that one restart on a cut-off side then refused that side's queries. A reconciled node now answers.
- **Cost:** One quorum read for such a statement, unless it selects only the connected node. Not timed. One more request on the wire.
- **Test:** `atomic_ddl::cut_off_node_does_not_prune_a_rebuilt_table_by_its_old_homes` and
  `node_with_an_old_disk_does_not_deny_that_it_is_a_home`. Both failed before the fix.

## A dropped name stayed reserved for a node that knew of the DROP

- **Found by:** The independent tester of the atomic DDL, a model.
- **Symptom:** A node missed a `DROP`, returned, and later failed again. `CREATE TABLE` with that name then got `57P03`.
- **Cause:** Only later DDL recorded which nodes had learned of a `DROP`.
- **Fix:** The first reachable node among those that still reserve a name runs a barrier and records its result.
- **Cost:** One barrier after such a return. It repeats, at last every 5 minutes, while a reachable node cannot confirm.
- **Test:** `ddl_conflicts::node_that_has_learned_of_a_drop_no_longer_reserves_the_name`, which failed before the fix.

## GRANT ON ALL TABLES in a block failed beside any other DDL

- **Found by:** The independent tester of the atomic DDL, a model.
- **Symptom:** `40001` after another session added a column to any table.
- **Cause:** The statement expected the exact definition of every relation.
- **Fix:** `rebase_grants` renews the expectations that only such a statement needs, and leaves out dropped relations. A rename
  still conflicts, because the table would escape a `REVOKE`.
- **Test:** `ddl_conflicts::grant_on_all_tables_commits_beside_other_ddl`, which failed before the fix.
- **Cost:** None in availability. Its time was not measured.

## An interrupted DROP left NAME_dropped_ID behind (open)

- **Found by:** The independent tester of the atomic DDL, a model.
- **Symptom:** After cancelled or crashed commits, dropped tables kept their rows, although no home had been cut off.
- **Cause:** Only the dropping session released fragments.
- **Failed attempt:** A background task released the fragments within 10 s, assuming that no client had been told of a success. The next
  independent tester, a model, refuted that: the error says "committed, but", and a row that a cut-off home acknowledged afterwards was
  freed. The fix was undone, because a leftover table is documented and loses nothing.
- **Fix:** A commit that is cancelled or times out releases the fragments of the confirming homes before it returns its error, for at most 1 s. Only a crash of its node still leaves the table.
- **Tests:** `drop_that_times_out_leaves_no_table_behind`, which failed before the fix, `row_acknowledged_after_an_interrupted_drop_is_kept`, and `known_bug_interrupted_drop_leaves_a_table_behind`.

## ADD PRIMARY KEY with RENAME COLUMN failed beside a writer

- **Found by:** The independent tester of the atomic DDL, a model.
- **Symptom:** `40001` at `COMMIT`, although the other session's row did not violate the key.
- **Cause:** The key's validation query counted as a read that the transaction may have copied.
- **Fix:** Its reads are not recorded. The commit validates the key again under the lock.
- **Test:** `ddl_conflicts::validation_of_a_key_does_not_count_as_a_copy`, which failed before the fix.
- **Cost:** None in availability. Its time was not measured.

## A rebuild dropped a table that had replaced its source

- **Found by:** The independent tester of the fix of writes-4, a model.
- **Symptom:** Another client replaced the table between the copy and the `DROP`. The commit dropped the new table with its rows.
- **Cause:** Reads were matched by table id, and the name's definition was recorded only at the `DROP`. `ROLLBACK TO` also forgot reads.
- **Fix:** A read records the definitions of its tables and views, outside the savepoints. DDL on a name that has changed since gets `40001`.
- **Test:** `rebuild_fails_if_its_source_changed_after_the_copy`.
- **Cost:** Such a transaction gets `40001`, and must be retried.

## A routed COPY failed beside ADD COLUMN

- **Found by:** The independent tester of the atomic DDL, a model.
- **Symptom:** `40001`, where a local `COPY` succeeds.
- **Cause:** Each chunk required the whole definition to be unchanged.
- **Fix:** A chunk has the check of a local write, and the home fills the added columns with NULL.
- **Test:** `ddl_conflicts::routed_copy_continues_only_beside_an_added_column`, which failed before the fix.
- **Cost:** None in availability. Its time was not measured.

## A transaction's rows were visible before its ADD COLUMN

- **Found by:** The independent tester of the fix of K50, a model. That fix caused it.
- **Symptom:** A client read a migration's version row, and then `*` of another table without the added column.
- **Cause:** The rows' log entry precedes the catalog's `Commit`, and a table that was altered but not written had no lock.
- **Fix:** Every name whose definition changes is locked from `Prepare` on. A reader of the home's rows has that catalog version.
- **Cost:** Statements on those names wait during the commit, and for longer if its node fails or they are cut off meanwhile.
- **Test:** `node_that_has_read_the_rows_of_a_transaction_has_its_added_column`.

### Roles, privileges and system tables

These had the same window: a revoked role still read its table, a new role could not log in, and `pg_tables` lacked a new table.

- **Fix:** A statement compares its role and privileges with those after each delegated transaction's commit, and waits if they differ.
  Logins and the system tables of the catalog wait too, but for at most 3 s. Refusing them would lock out the administrator who must
  declare a dead coordinator lost. A statement without relations waits for no role, for the same reason.
- **Cost:** One copy of the catalog for each statement during such a commit.
- **Remains:** A login or a system table shows the old state if the catalog's `Commit` takes over 3 s, or the node reaches no majority.
- **Test:** The first three tests of `access_changes`, which failed before the fix.

## history-2: An UPDATE on a home with an old disk erased a later column

- **Found by:** The independent history tester, a model.
- **Symptom:** The statement was bound before the home had caught up, and set the column to NULL in every row.
- **Cause:** The binding was not validated after the wait for the pin.
- **Fix:** That of [writes-1](schema-changes.md#writes-1-an-update-erased-a-column-that-was-added-after-its-binding). The statement is bound again.
- **Cost:** None beyond that fix.
- **Test:** `concurrent_ddl::update_on_a_home_with_an_old_disk_keeps_a_later_column` in the engine, which failed before the fix.

## A key check beside a DROP gave 42P01 instead of 40001

- **Found by:** The independent core tester, a model.
- **Symptom:** An open `COPY` into a table with a key got "cannot read : the table with id 1 was dropped" after a concurrent rebuild, which
  no client retries.
- **Cause:** The store's error for a freed table reached the client from the key checks of a statement and of a commit, and from a local
  read.
- **Fix:** The key checks report the conflict. A local read compares the definitions first, and so is bound again.
- **Cost:** None.
- **Test:** `ddl_conflicts::key_check_of_a_copy_conflicts_with_a_drop`, which failed before the fix.

## A node on an older disk uses a replaced view that reads no table

Found by an independent tester of variants of earlier bugs, a model.

- **Symptom:** `INSERT INTO bills SELECT 100 * rate FROM tariffs` stored the rate of the replaced `VALUES` list.
- **Cause:** views were compared with the current catalog only after a fragment was pinned.
- **Fix:** a plan with a view and no fragment waits until its node has reconciled or reached the voters, and then compares the views.
- **Test:** `node_with_an_old_disk_does_not_use_a_replaced_view_of_constants`.
- **Cost:** a restarted node that reaches neither its replicas nor the voters refuses such a statement with `57P03`.

## partitions-1: A cut-off home wrote to dropped and renamed columns and tables

- **Found by:** The independent partitions tester, a model.
- **Symptom:** Acknowledged values were NULL or swapped, and a DELETE emptied a renamed table.
- **Cause:** ALTER TABLE returned without the nodes that it could not reach.
- **Fix:** A redefinition needs a lock that the table's homes and candidates have confirmed. See [atomic-ddl.md](../design/atomic-ddl.md).
- **Cost:** It is refused while one of them is unreachable and not declared lost.
- **Test:** `atomic_ddl::name_keeps_its_meaning_while_a_node_that_uses_it_is_cut_off` in the engine, which failed before the fix.

## partitions-2: An unconfirmed insert violated a later primary key

- **Found by:** The independent partitions tester, a model.
- **Symptom:** A cut-off home's entry was confirmed after the key had been validated on its replicas.
- **Cause:** Replicas lack a home's pending entries.
- **Fix:** Every home that is not declared lost must confirm its pending entries under the lock. A lost home that returns with
  such an entry can still violate the key.
- **Cost:** The key is refused while a home is unreachable.
- **Test:** `atomic_ddl::key_is_not_added_while_a_home_may_have_an_unconfirmed_write` in the engine, which failed before the fix.

## Leads on partitions and writes that showed no bug

The independent partitions and write testers, models, listed these from reading. They were tried on a simulated cluster.

| Lead | Result | Test in the engine |
| --- | --- | --- |
| A home dies after `RevokeReads` | Its candidates finish the seal when they reconnect. If both have also restarted, the fragment is refused until the home is declared lost. | `candidates_finish_the_seal_of_a_home_that_died_after_revoking_their_reads` |
| A routed write ignores failed probes for 600 s | With one-way delays of 0.4 to 5 s on each link, a commit succeeded or got `40003` within 20 s. | `routed_write_ends_although_its_probes_time_out` |
| A cut-off node writes to a column that was dropped and added again | The `DROP COLUMN` is refused. | `name_keeps_its_meaning_while_a_node_that_uses_it_is_cut_off` |

**Cost.** None; nothing changed.

## A rename does not wait for a write that is in a log

Found by the independent core tester, a model.

- **Symptom:** an `INSERT` waited for a slow sync. A rotation renamed the table and copied it without that row. The row was then acknowledged, and dropped with the old table.
- **Cause:** the commit drained only the writes of copied tables and of those with a new key.
- **Fix:** it also drains each table that keeps its rows and changes a name.
- **Test:** `redefinition_waits_for_a_write_that_has_passed_its_check_of_the_catalog`.
- **Cost:** `RENAME` and `DROP COLUMN` fail with `57P03` while a running home cannot take writes, or lacks rows of the table.

## writes-1: An UPDATE erased a column that was added after its binding

- **Found by:** The independent writes tester, a model.
- **Symptom:** After DDL in the same transaction, or a slow source query, the added column was NULL in the updated rows.
- **Cause:** An update rewrites the columns that it was bound with, and local plans never compared their binding with the catalog.
- **Fix:** `read_committed_fragments` validates the binding after each pin, and each statement replays its transaction's DDL on
  the current catalog.
- **Cost:** One comparison of catalog versions for each local read.
- **Test:** `concurrent_ddl::update_after_own_ddl_keeps_a_concurrently_added_column` in the engine, which failed before the fix.

## writes-10: Concurrent replacements of a table merged their rows

- **Found by:** The independent writes tester, a model.
- **Symptom:** Two jobs that dropped and recreated a report both succeeded, and its sum doubled.
- **Cause:** The commit found the new table's id by name, after its DDL had committed.
- **Fix:** Preparing reserves the ids, and the rows are written before the table gets its name. See
  [atomic-ddl.md](../design/atomic-ddl.md).
- **Cost:** One more catalog change.
- **Test:** `concurrent_ddl::concurrent_replacements_of_a_table_do_not_merge_their_rows` in the engine, which failed before the
  fix.

## writes-13: A primary key stayed although the deletion of its duplicates failed

- **Found by:** The independent writes tester, a model.
- **Symptom:** The table kept both the key and the duplicates.
- **Cause:** The key committed before the rows.
- **Fix:** That of [K50](schema-changes.md#k50-a-transaction-kept-its-drop-and-lost-its-rows).
- **Cost:** None beyond that fix.
- **Test:** `atomic_ddl::key_is_added_only_together_with_the_deletion_of_its_duplicates` in the engine, which failed before the
  fix.

## writes-2: A transaction with DDL used an outdated catalog

- **Found by:** The independent writes tester, a model.
- **Symptom:** It emptied a table that another session had renamed to an archive, and read a replaced view.
- **Cause:** The first DDL statement copied the catalog for the rest of the transaction.
- **Fix:** `replay_ddl` applies the transaction's changes to the current catalog before each binding. Provisional table ids depend
  only on the order of creation, so they survive.
- **Cost:** One copy of the catalog for each new version that such a transaction meets.
- **Test:** `concurrent_ddl::transaction_with_ddl_resolves_names_in_the_current_catalog` in the engine, which failed before the
  fix.

## writes-3: A bulk load discarded the values of an added column

- **Found by:** The independent writes tester, a model.
- **Symptom:** Rows that followed a large COPY and an ADD COLUMN committed with NULL in that column.
- **Cause:** The load kept a segment builder with the old column count.
- **Fix:** `BulkLoad::replace_schema` finishes the builder and starts a wider one. Each spill calls it.
- **Cost:** One shorter segment.
- **Test:** `concurrent_ddl::bulk_load_keeps_the_values_of_an_added_column` in the engine, which failed before the fix.

## writes-4: A rebuild of a table discarded concurrent writes

- **Found by:** The independent writes tester, a model.
- **Symptom:** A row that was acknowledged between the copy and the COMMIT was in no table.
- **Cause:** Nothing compared the dropped table with what the transaction had read.
- **Fix:** Pins report each fragment's row count and highest live row id. The commit locks the table, drains its homes and fails
  with 40001 if a pair differs. Renames and dropped columns are checked alike. Comparing times was rejected, because message
  delays would give false conflicts.
- **Cost:** A rebuild needs every home, and fails while the table has writers.
- **Test:** `concurrent_ddl::rebuild_fails_if_its_source_has_changed_on_any_home` in the engine, which failed before the fix.

## writes-5: COMMIT applied DDL to whatever had the name by then

- **Found by:** The independent writes tester, a model.
- **Symptom:** DROP TABLE IF EXISTS of an absent table dropped one that was created later, and a retention landed on another
  column.
- **Cause:** Catalog changes carried only names.
- **Fix:** A transaction carries a fingerprint of each relation that its DDL saw, and the catalog refuses a mismatch with 40001. A
  conditional statement without effect is not recorded, and CASCADE cannot reach a later view. Roles have no id, so ALTER ROLE and
  a grantee still go by name.
- **Cost:** Transactions that alter one table concurrently now conflict.
- **Test:** `concurrent_ddl::commit_applies_ddl_only_to_the_objects_that_its_statement_saw` in the engine, which failed before the
  fix.

## ADD COLUMN passed the limit of 1,664 columns

- **Found by:** The independent writes tester, a model, from reading.
- **Cause:** Only `CREATE TABLE` counted the columns.
- **Fix:** `ADD COLUMN` gets `54000` at the limit. Dropped columns count, as in PostgreSQL, because they keep their indexes.
- **Test:** `added_column_counts_toward_the_column_limit`.
- **Cost:** Such a statement is refused.
