# Forced recovery

**Invariant:** No command without `--force` makes an answer omit an acknowledged row, and a forced one reports what it discards.

## Running nodes can be declared lost (narrowed)

- **Found by:** Earlier reviews by models; it was a documented exception.
- **Symptom:** During a partition, refusals named running nodes in `cutwise recover --lost`. After `--force`, answers lacked their
  writes, with a warning.
- **Cause:** A silent node that is off and one that is cut off send the same messages.
- **Fix:** Before a declaration, each reachable neighbour opens a connection to the node. A greeting, or a revoked certificate of the cluster, proves
  that it runs without a link, as with another protocol version during an upgrade. The declaration is then refused, also with `--force`.
  The inserts and deletions of falsely declared nodes return with them; until then answers warn, and `cutwise.nodes` names them.
- **Cost:** A declaration waits up to 2 s for silent nodes.
- **What remains, and why:** Nodes from which no byte arrives. The declaring side sees the same as if they were destroyed, where docs/recovery.md
  promises that it continues. The cut-off side sees the same as in a partition without a declaration, where docs/guarantees.md promises
  its writes and its own queries. A quorum lease would end the second promise for every partition. `history_k19_recover_running_nodes.py` is this case.
- **Tests:** `a_running_node_without_links_cannot_be_declared_lost`, `writes_of_running_nodes_that_were_declared_lost_return_with_them`. Expected to fail:
  `known_bug_running_nodes_that_are_declared_lost_take_unread_writes`, `known_bug_cut_off_node_that_is_declared_lost_answers_after_its_removal`.

## K3: an unforced recovery trusted a replica on an older disk

Known from the design, and reproduced by the independent history tester, a model (`history_k03_recover_on_old_disk.py`). After a
blackout, `cutwise recover` sealed a lost leaf at the older copy of its only replica, without `--force` or a warning.

**Cause.** The witness lagged by up to 4 s, and the command did not require any second opinion on a restarted replica.

**Fix, partial.** A witness now [records each such write](durability.md#k2-a-write-vanished-when-both-of-its-disks-were-rolled-back) before its acknowledgement. A sole replica that has not
reconciled since its start counts only if all surviving witnesses reply and one has heard of the fragment. Otherwise the command needs `--force`.

**Why the rest remains.** A home and its replica are cut off and acknowledge a write. All nodes lose power, the home is lost, and the replica returns
on a copy from before the write. The surviving disks equal those of a blackout at the moment of that copy, in which nothing is lost. So the command
either needs `--force` after every blackout, or accepts both. The first was rejected: the dead node and each neighbour that
it replicated would warn after every ordinary recovery, and a routine `--force` would also override the losses that are known.

**Tests.** `old_disk_of_the_only_replica_of_a_lost_leaf_needs_force`, and for the rest
`known_bug_old_replica_hides_a_write_of_a_cut_off_pair_from_an_unforced_recovery`.

**Cost.** `recover` needs `--force` where no witness can confirm a restarted sole replica. See K2 for the cost of the witness.

## K5 and K6: A forced recovery discards deletions and catalog changes (open)

- **Found by:** Earlier reviews by models; both were documented exceptions.
- **Symptom:** After `--force`, a returning disk brings back its rows, but not its deletions or its catalog changes.
- **Cause:** Every copy of those changes was absent or erased, so the cluster continued from an earlier state, and may have changed
  the same rows and names since.
- **Why it is open:** Nothing can restore them while that disk is absent. At its return, applying them would delete rows or replace
  tables that later transactions have read. Listing them for the operator, as is done for diverged rows, is possible and was not attempted.
- **Test:** `known_bug_forced_recovery_discards_a_view_that_only_a_lost_voter_knows`, expected to fail.
- **Later:** [Lost deletions are now kept and reported](forced-recovery.md#k5-a-returning-disks-deletions-were-neither-kept-nor-reported), and so are [lost tables](forced-recovery.md#k6-a-recovery-discards-committed-catalog-changes-narrowed).
- **Cost:** See those two files.

## K5: a returning disk's deletions were neither kept nor reported

- **Found by:** an earlier review by a model; it was a documented exception.
- **Symptom:** After a forced recovery, deleted rows stayed, and a lost `UPDATE` appeared only as its new row. An operator who inserted
  that row had both versions.
- **Cause:** A diverged copy was compared with its successor in one direction only.
- **Fix:** A copy whose history the successor lacks also saves its lineage and live row ids. The import subtracts them from the live rows of a
  current copy, fetches the values from there, and fills `NAME_deleted_ID`. The copy's own values cannot serve, because compaction erases
  deleted rows. A former candidate without any row is now compared too, since it may hold a `TRUNCATE`.
- **Why they are not applied:** After the operator has accepted the loss, queries read those rows and later writes depend on them. A late
  deletion would roll back a state that queries have read, and half of an `UPDATE` would lose a row. Insertions are not applied for the same reason.
- **Cost:** Such a return downloads the live row ids once more, and the segments of the deleted rows. Two new kinds of file.
- **Tests:** `returning_disk_reports_the_rows_of_its_lost_deletions_and_updates`, `lost_deletions_of_many_rows_are_reported`. They replace the
  expected failure that demanded the automatic deletion.

## K6: A recovery discards committed catalog changes (narrowed)

- **Found by:** Earlier reviews by models. Its fixer, a model, found the unforced case and the reused column by reading.
- **Symptom:** A table that only a lost voter knew stayed invisible after that voter's return. With one of four voters off and two replaced,
  the others continued without any command and reused the table's id. A column that was added after a recovery showed the values of a discarded one.
- **Cause:** A voter with an empty disk counted toward the recovery of the others. A returning node overwrote its only copy of the definitions. Columns are stored by index.
- **Fix:** If the silent and the empty voters are a majority, the others wait for a forced declaration. They then skip table ids, and append 32 dropped
  columns to each table. A returning node stores its definitions with skipped ids in `catalog-lost-tables` before it stores the new catalog, and
  proposes each as a diverged table under its old id. Diverged rows are imported after that.
- **Cost:** Catalog format 5. That case needs `--force`, after which new rows store 32 more NULLs.
- **What remains:** After `--force`, the changes are absent while their only disk is, since no running node has them. At its return, views, roles,
  drops and alterations are not repeated, because later transactions may have relied on their absence. The values of a discarded column are not shown. A remaining voter
  with an old disk, which the operator vouches against, has the same bytes as one that missed the change.
- **Tests:** crates/engine/tests/integration/lost_tables.rs. `known_bug_forced_recovery_discards_a_view_that_only_a_lost_voter_knows` is expected to fail.

## Nodes that were removed by force still acknowledged writes

- **Found by:** Earlier reviews by models; it was a documented exception.
- **Symptom:** Two cut-off nodes confirmed each other's writes after their removal, and those were discarded.
- **Cause:** `FORCE` skipped the step that stops a leaving node's writes.
- **Fix:** A forced removal informs each reachable leaving node first. An unreachable one must be sealed, joining or declared
  lost; otherwise the change is refused and changes nothing.
- **Cost and limits:** The change waits up to 10 s for a seal. Dead nodes that hold each other's replicas need `cutwise recover`
  first. A false declaration (K19) still overrides the check.
- **Test:** `force_removes_no_nodes_that_may_still_take_writes`.

## The old process of a replaced node resumes as the home

Found on 7d8482e by the independent core tester, a model.

- **Kind:** wrong answer and lost data. **Takes:** one pause, and the documented replacement. **Promises:** B1, B2, T1, T3, R2.
- **Trigger:** s000 of a ring of 4 hangs (SIGSTOP). It is replaced as in docs/recovery.md, "Replace a node", which does not
  require that the old machine stays off. The replacement acknowledges row 2. The old process resumes.
- **Expected:** the old process is refused, and answers have every acknowledged row.
- **Actual:** both processes take each other's links many times a second. s002 answers without row 2, in some runs while the replacement
  still runs. After a crash of the replacement, the old process acknowledges row 7. Once the replacement is back, the table lacks row 7.
  `meters_diverged_*` tables appear; their content was not checked.
- **Cause** (from reading): nothing fences an earlier process of a node. `open_session` in crates/storage/src/replica/handlers.rs accepts
  a session whose incarnation is below that of the copy, and `restore_manifest` in local/state.rs then replaces the newer copy as an
  "abandoned history". `pin_own_fragment` in home/reader.rs trusts `is_reconciled` for the life of the process, and
  `Replicator::open_session` ignores that the candidate reports a later incarnation.
- **Same mistake** (not run): a replaced node that was only cut off; a resumed memory snapshot of a VM; two processes of one voter.
  Queries at the old process itself stay stale unless a home needs a lease.
- **Script:** core_replaced_process_resumes.py. s000 dials all its links, so the second machine needs no address change.
  It showed the bug in 2 of 2 runs, and the control passed (1 run).
- **Fix:** A handshake or probe carries a process id and an uptime. A neighbour bounds each start on its own clock, and refuses a process
  that certainly started before one that it has accepted. The refused process closes its links and refuses all tables. A neighbour that has
  restarted knows no earlier process, so a home also stops if a candidate's lineage continues its own incarnation. After a pause, a
  statement waits up to 2 s for the links, which is when the process is told.
- **Rejected:** Refusing a session with a lower incarnation: a returned disk of an abandoned history may have a higher one, and the old
  process would still vote and confirm its neighbours' writes. Ordering processes by their first handshake: a restarted neighbour would
  refuse the replacement. Ending the old process: a supervisor would restart it as the latest one.
- **Cost and limits:** One more round trip in each handshake, and link protocol 14. An old process that reaches no neighbour still answers from its own rows. If its
  neighbours have restarted while the replacement was off, it does so for the few round trips until a candidate reports its log.
- **Tests:** `resumed_process_of_a_replaced_node_serves_nothing`, `resumed_process_serves_nothing_although_no_neighbour_remembers_its_successor`,
  `first_statement_of_a_resumed_node_uses_the_current_definition`, and those of process_registry.rs. The script passes.

## The forced removal of a node that died in a commit was refused

- **Found by:** The second independent core tester, a model.
- **Symptom:** `40001`, and the transaction's locks stayed, although the manual named a removal as the remedy.
- **Cause:** `BeginRemoval` would make the prepared transaction fail, which the catalog forbids.
- **Fix:** A dead node is declared lost before its forced removal, which usually ends the transaction. That was the whole first fix, but a
  declaration with a possible loss leaves the outcome open. The removal now waits 2 s for the replicas, and then aborts the transaction.
- **Regression:** That abort could [split a transaction](forced-recovery.md#a-forced-removal-that-failed-split-a-transaction), and was replaced.
- **Test:** `ddl_conflicts::forced_removal_ends_the_undecided_transaction_of_its_node`, which failed before the fix.
- **Cost:** Such a removal waits up to 2 s.

## Rows left their table without a warning after a discarded `DROP TABLE` (partly open)

- **Found by:** The independent tester of [the previous fix](forced-recovery.md#a-node-discarded-inserts-after-a-recovery-had-discarded-a-drop-table), a model, in 6 of 6 runs.
- **Symptom:** When the node that had applied the `DROP` returned, its fragment was empty, the warning of the forced recovery ended,
  and each replica offered the same rows in a diverged table.
- **Cause:** The home's log was complete, which resolved its possible loss, but a table is freed outside the log. Its first manifest
  precedes the restoration, so lagging replicas save their rows as diverged, under an id that included the replica's index.
- **Fix:** A home commits a loss that only an operator ends before it makes an emptied table readable. The record is composed of existing
  catalog changes, so no format changed. Diverged insertions are named by their home, log position and row ids. A node that finds that
  table on another node removes its files only after a query has counted all the rows there. Otherwise it creates its own after 20 s.
- **Rejected, by analysis:** Restoring the table from a lagging replica before the first manifest. That changes the live rows outside the
  log, so two copies at one position could differ, and a later copy's extra rows would count as deleted instead of diverged. It would also
  revive rows that were deleted before the `DROP`.
- **What remains:** The operator must insert the rows again. Replicas at different log positions, and slow imports, still give a table each.
- **Cost:** One catalog change, and up to 20 s before a second replica imports its rows.
- **Tests:** `copies_that_applied_a_discarded_drop_store_the_table_again`, and
  `known_bug_rows_leave_their_table_when_a_node_returns_after_a_discarded_drop`.

## A `DROP` after a copy discarded the rows of a returning disk

- **Found by:** The fixer of [the same loss in one transaction](forced-recovery.md#a-rebuild-after-a-forced-recovery-discarded-the-rows-of-a-returning-disk), a model.
- **Symptom:** After a forced recovery, a table was copied and then dropped. The acknowledged row on a returning disk was in no table afterwards.
- **Cause:** The `DROP` released the fragment of a home that had continued without the lost writes, and a disk keeps no rows of a released fragment.
- **Fix:** That fragment stays in `NAME_dropped_ID` until the loss ends or is acknowledged, also if it is empty. The disk's rows then become a
  diverged table. Refusing the `DROP` would have blocked ordinary use.
- **Cost:** The fragment's disk space until then, and a second `DROP`.
- **Test:** `returning_disk_keeps_its_rows_of_a_table_that_was_copied_and_then_dropped` failed before the fix.

## A forced removal that failed split a transaction

- **Found by:** A lead from reading the code, which the fixer, a model, reproduced on a simulated cluster.
- **Symptom:** A lost home had an undecided transaction with `ADD COLUMN` and an `UPDATE`. Its forced removal was interrupted, and its disk returned.
  The `UPDATE` took effect without the column, so the values that it had moved there were gone.
- **Cause:** The removal [aborted the transaction](forced-recovery.md#the-forced-removal-of-a-node-that-died-in-a-commit-was-refused) in a change of its own, before the change that discards the rows.
- **Fix:** Only the change of the topology ends such a transaction. The catalog cannot mark its coordinator as leaving, which the first attempt
  overlooked, so that change requires the unchanged seal instead.
- **Test:** `forced_removal_that_fails_leaves_a_migration_undecided`. Its first form, which interrupted the removal, failed before the fix.
- **Cost:** The undecided transaction keeps its locks until the removal commits.

## Two missing warnings after a forced recovery

### A home on an old disk beside two lost candidates

Simulation seeds 880009325 and 880015139: both candidates of a home are off, the home starts on a backup, and the operator runs `cutwise recover --force`. Answers warned of the two
lost nodes, but not of the home, whose last writes were gone until a candidate returned with them as diverged rows.

**Cause.** `list_required_candidates` returned nothing for an intact log, on the assumption that disks lose data one at a time and that the declared ones were those. A write that both
candidates confirm is not reported to a witness, which hears of it up to 4 s later. With both candidates lost, nothing contradicted the old log.

The first guess was to require `--force` whenever all candidates of an unreconciled home are lost. That misses the rest of the kind: a home on a backup beside *one* lost candidate with which it
had written alone, and a lost home whose surviving candidate is on a backup. It would also have demanded `--force` from every ordinary blackout with two absent neighbours.

**Fix.** An intact log counts only if it is also *original*, which its [stamp](../design/absent-nodes.md) shows. That applies in all three decisions that had read `Integrity::Intact`: which candidates a home needs, whether
a surviving candidate is verified, and whether a returning home resolves a recorded loss. Without the last, the home passed `has_all_writes` with its old log and ended the warning that the command had just recorded.

The tests are `copied_home_whose_candidates_are_lost_is_read_with_a_warning` and `copied_replica_of_a_cut_off_pair_needs_force`. The second had been a known bug. The price: a data directory that was
copied on purpose, or was last used by an earlier release, needs `--force` if a neighbour is lost before it has reconciled once. A snapshot of the device still passes.

### A loss that is recorded and resolved during one query

Seed 880005587: a query pinned a sealed copy while a possible loss was recorded, and a returning disk resolved that loss before the query ended. The coordinator looked at its catalog only
before and after the query, and saw the loss in neither. Commit 5bf324ca made it collect the losses of every catalog version that it sees while the query runs.

That left a gap: a watch channel delivers only the latest value, and a lagging node receives several versions at once, so a coordinator may see neither version. Each rank now reports with its pin whether its own catalog had the loss just before or after that pin. No test produces the skip. The coordinator still collects the versions that it sees, because a resumed query
reuses earlier pins.

## A cut-off node answers after its forced removal

- **Found by:** The independent operator tester, a model.
- **Symptom:** A cut-off, sealed node was removed with `--force`. It kept answering with its discarded row, and without a node that joined.
- **Cause:** It cannot hear of the removal, and a cut-off side must keep answering queries of its own rows.
- **Fix:** A forced removal needs each started node to be reachable or declared lost, as a join does. A reachable one first learns that it is leaving, and
  from then on serves a table only after the voters have confirmed its catalog. So a partition during the removal leaves no answering node either.
- **Cost:** Removing a dead node needs `cutwise recover --lost` first. A false declaration ([K19](forced-recovery.md#running-nodes-can-be-declared-lost-narrowed)) is now the only way to this symptom.
- **Rejected:** Taking a refused connection as proof that the node is off. A firewall refuses connections too.
- **Tests:** `force_removes_no_cut_off_node_that_may_still_answer`, `node_that_is_cut_off_during_its_forced_removal_serves_no_discarded_row`.

## Lost nodes returned behind a dead link, and answered without a node that had joined

- **Found by:** The independent operations tester, a model.
- **Symptom:** A leaf and its replica were off and declared lost, and s007 joined and acknowledged a row. Both restarted with their uplink
  down, and `cutwise_node >= 's006'` on the leaf omitted that row.
- **Cause:** A join does not wait for lost nodes, but pruning took any readable fragment as proof of the list of nodes.
- **Fix:** Each process refreshes its catalog once. Until then, and while it is lost, a condition on `cutwise_node` that prunes a home
  and is no list of names needs the voters, or the catalog version of a reachable node that has refreshed. That node's answer is not kept,
  because it may not know yet that the asking node is lost.
- **Rejected:** A quorum read before any fragment is readable would stop all reads and writes of a part that restarts while cut off.
- **Cost:** One catalog read for each start, and the request `ConfirmNodeList`. If every node of a cut-off part has restarted, ranges and
  patterns get `57P03` even if no node has joined: those nodes cannot tell the two cases apart.
- **Tests:** `returned_lost_nodes_do_not_answer_without_a_node_that_joined_meanwhile`, and for what must still work
  `a_cut_off_part_answers_on_its_fragments_after_restarts`.

## procedures-4: A key that was added after a forced recovery did not hold

- **Found by:** The independent procedures tester, a model.
- **Symptom:** The lost disks returned with duplicate and NULL keys.
- **Cause:** The validation read an empty sealed copy.
- **Fix:** The key is refused while a lost home has an open possible loss, even an acknowledged one.
- **Cost:** That node must first be started, replaced or removed.
- **Test:** `atomic_ddl::key_is_not_added_while_a_fragment_may_regain_rows` in the engine, which failed before the fix.

## A replaced process that reaches its neighbours keeps answering with old rows

Found by the independent tester of the fix for resumed processes, a model.

- **Promise:** T1; docs/recovery.md, "Replace a node": its neighbours refuse it, and it answers from old rows only "while it reaches no neighbour".
- **Severity:** wrong answer without end (seen 10 and 20 s after it resumed), only for clients of the old address. It takes a hung machine that is not switched off. A variant of the fixed core_replaced_process_resumes.
- **Trigger:** the replaced node has a higher index than all its neighbours, so it dials none, and the replacement has another address. The neighbours
  restart (an upgrade) once the replacement has run 3.5 times as long as the old process had. The old process resumes. The replacement runs throughout. 2 of 2 runs; the control passes.
- **Cause (from reading):** `estimate_start` (crates/transport/src/process_registry.rs) widens both starts by uptime/8, so the intervals overlap, and `answer_probe`
  (topology_probe.rs) replies NO_UPDATE. The lineage check (storage/src/home/replicator.rs:124) needs a link, which nobody dials. The same should hold at any ages if the neighbours restart while the replacement is off (not run).
- **Fix:** Handshakes and probes carry the number and checksum of the incarnation that the process writes. A neighbour refuses it if its
  copy of that log has a later incarnation, which survives any restart and needs no clock. The process ignores the refusal if it has begun another
  incarnation itself meanwhile. Unlike the replicator's check, this also holds if the old process has an unconfirmed last entry.
- **Rejected:** Ordering the starts without margins while another process has the link. It does nothing while the replacement is off.
- **Cost:** 16 bytes in a handshake or probe; link protocol 15.
- **What remains, and why:** An old process that reaches no copy of its log, and no neighbour that met its successor. Take two runs: in one it is
  only cut off, in the other it is also replaced. It receives the same bytes in both, and docs/guarantees.md promises in the first that queries of its own side succeed.
- **Tests:** `resumed_process_is_refused_although_its_start_is_close_to_that_of_its_successor`;
  `known_bug_cut_off_process_answers_after_its_replacement`, expected to fail.

## A node discarded inserts after a recovery had discarded a `DROP TABLE`

- **Found by:** The third independent recovery tester, a model.
- **Symptom:** The returned node acknowledged inserts into the revived table and stored nothing. Reads of its fragment failed with `42P01`.
- **Cause:** Its fragment keeps the table's tombstone, which ignores rows.
- **First fix:** Writes to such a table were refused. The fragment stayed unreadable, and a replica with a tombstone still confirmed writes that it ignored.
- **Fix:** Under a catalog that the voters have confirmed, the home takes the table's live rows from a replica that has kept it, or else empties it
  with a log entry. A replica with a tombstone refuses entries until it has received a manifest. A replica that receives a tombstone
  for a table of its catalog saves its rows as diverged.
- **Cost:** One field in a candidate's report, in link protocol 16. No new kind of log entry was needed.
- **Test:** `copies_that_applied_a_discarded_drop_store_the_table_again`. Its first form failed with `42P01` before the fix.
- **Afterwards:** The rows still [left their table, without a warning](forced-recovery.md#rows-left-their-table-without-a-warning-after-a-discarded-drop-table-partly-open).

## A column showed a discarded column's values after two voters were replaced

- **Found by:** The third independent recovery tester, a model.
- **Symptom:** A diverged table had the values of `salary` in the later column `room`.
- **Cause:** The fix of K6 reserved columns only if a voter was silent, but the old disk of a replaced voter can return too.
- **Fix:** Columns are reserved whenever fewer than half of the voters have a log.
- **Test:** `no_column_index_is_reused_after_a_majority_of_the_voters_was_replaced`.
- **Cost:** More column indexes stay unused after such a replacement.

## Diverged rows, removed homes and full voters (open)

Found by independent testers, models, on running nodes.

- **Repeated diverged rows:** their id derives from the row counts of the tables that still exist, so a `DROP TABLE` changes it.
  Fixed: a small file has a hash of each table's saved rows (`diverged_rows_are_not_offered_again_after_the_drop_of_another_table`). A total row count in the log needs no file, but
  a `DROP` could then hide rows that a second recovery has lost.
- **Removed homes:** a former replica frees its rows only after a reply of a current copy, and a removed home has none.
  So `VACUUM FULL` failed there for ever. It now frees them (`vacuum_full_removes_the_rows_of_a_removed_node_from_its_replicas`). The background task does not, because a forced recovery can discard a removal.
- **Full voters:** the disk reserve has 256 KiB for the catalog files, which are rewritten whole.
- **Fix:** not attempted for the last.
- **Cost:** none.

## An unforced removal hid the rows of a disk that returned later

- **Found by:** The independent tester of the operator's tools, a model.
- **Symptom:** After a forced recovery, the replaced home was emptied and removed without `--force`. That ended the warnings, and the
  acknowledged rows on its returning replica reached no table.
- **Cause:** The removal checked only the rows that the home had. The advice also listed diverged tables only for current nodes.
- **Fix:** The removal is refused until the disks return or the loss is acknowledged. The advice covers removed homes.
- **Cost:** One more command before such a removal.
- **Test:** `forced_recovery::removal_is_refused_while_a_returning_disk_may_have_rows_of_its_node`, which failed before the fix.

## The files of a diverged copy could block or repeat their import

Found by models that read the code.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| One damaged file kept all rows out of their table | The files were read as a whole | The log has a backup. Intact segments are imported, and the log is rewritten with the damaged ones, which are imported once restored | `damaged_files_of_a_diverged_copy_withhold_only_their_own_rows` |
| A power loss could leave a log without its segments, or segments without a log | No sync separated the unlinks | The log is durably emptied first, and removed after a directory sync | `no_file_is_removed_before_the_log_has_durably_released_it` |
| An import that was repeated after a rename of its table gave a second table | The table was found by its whole name | It is found by its suffix | `import_that_is_repeated_after_schema_changes_keeps_the_rows_once` |

The same reading found that the removal of `accept-data-loss` was not synced, so the file could reappear and accept a later loss. A checkpoint now follows it.
The in-memory disk does not undo unlinks, so no test shows either reappearance itself.

**Cost.** The names of the tables have other ids, so an import that an upgrade interrupts is repeated into a second table. The intact blocks of a damaged segment
are not salvaged.

## `recover` demanded `--force` although the survivors together had all rows

- **Found by:** the independent storage tester, a model, from the code.
- **Cause:** The survey required one complete copy at that instant. Incomplete copies fetch their rows from each other, also without their home.
- **Fix:** The survey waits up to 5 s for that. After a longer download the operator repeats the command, as the manual says.
- **Cost:** A refusal for rows that no survivor has takes 5 s longer, and a forced recovery 10 s.
- **Test:** `survivors_that_together_have_all_rows_need_no_force`.

Another lead of that tester: a call between two candidates that are not neighbours had the timeout of a 2 Mbit/s path, so a large entry could time out for ever on
slower links. It now uses the slowest link of either end. This was not reproduced, and has no test.

## A rebuild after a forced recovery discarded the rows of a returning disk

- **Found by:** an independent tester of the operator's tools, a model, from the code.
- **Cause:** A returning disk keeps no rows of a dropped table. A rebuild drops its source, and its copy lacks the missing writes.
- **Fix:** A transaction that copies a fragment with a possible loss and drops its table is refused, until the loss ends or is acknowledged. Keeping
  the rows instead would need the definitions of dropped tables, which the catalog does not have.
- **Cost:** That refusal. A copy and a `DROP` in separate transactions have [their own fix](forced-recovery.md#a-drop-after-a-copy-discarded-the-rows-of-a-returning-disk).
- **Test:** `rebuild_is_refused_while_a_returning_disk_may_have_rows_of_its_table`.

## `recover --lost` needs no `--force` for the last copies of an earlier lost node

Found on 7d8482e by the independent operations tester, a model.

- **Kind:** other promise. Queries are refused, but the operator is told that disks with the only copies are not needed. **Takes:** several faults. **Promises:** R4, R5.
- **Trigger:** s001 is declared lost. Later s000 and s002, which store its rows, die 9 s apart. Run `recover --lost s000,s002`. The command that `status` prints names s001 too, and is refused correctly.
- **Expected:** `2BP01`, naming s001. **Actual:** status 0. No node has `may_lack_writes`, and every query of s001 fails with `57P03`. 2 of 2 runs; the control passes.
- **Cause:** `is_affected` in `list_endangered_fragments` (crates/engine/src/lost_nodes.rs) covers only the named homes and the reachable ones.
- **Same mistake (from reading):** any unreachable home that is not named, such as a sealed one.
- **Fix:** The command also checks, and with `--force` seals again, each earlier lost node of which a named node may hold a replica. An unreachable home that
  is not declared lost is not checked, because its own disk still counts.
- **Test:** `loss_of_the_last_copies_of_an_earlier_lost_node_needs_force`.
- **Cost:** That recovery needs `--force`.

## A forced recovery half applies a write to several homes

- **Found by:** A model that tested the product on real processes. Two homes were cut off between their prepare and the decision, the client was acknowledged, and the other voters were then lost or emptied.
- **Symptom:** After `cutwise recover --force`, the two homes had their old rows. The returning homes had the new ones, and no answer warned.
- **Cause:** "Not recorded as committed" meant aborted, for an undecided write and for the numbers that a recovery skips. That holds only while the catalog forgets nothing. A voter also aborted the write as soon as a majority
  worked, before the recovering voters had proposed their repair.
- **Fix:** Those numbers are *unknown*. A node that installs a snapshot stores the outcomes that only its previous one had, and reports them. A home logs an outcome only after its node has stored it. A recovering voter gives its repair to all
  others before it votes, and a leader appends that first. An operator can abort the write, and a report that contradicts the catalog makes all answers warn. Replicated tables warn after such a recovery.
- **Rejected:** Aborting at once with a warning deletes the prepared rows, so a returning disk could no longer complete the write. Committing if all reachable homes have prepared is wrong when a lost one had refused, and the catalog does not know the homes of a write with priority.
- **Cost:** Catalog format 7. A voter makes a quorum read before it aborts another node's write.
- **What remains:** If an operator aborts an `UPDATE` that had committed, a returning replica offers its old rows as lost deletions, but not its new rows. Their ids are in the common log, as those of rows that were deleted later are. `cutwise status` says to keep the old rows.
- **Tests:** crates/engine/tests/integration/lost_commits.rs.
