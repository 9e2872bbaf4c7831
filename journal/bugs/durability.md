# Durability and replication

**Invariant:** An acknowledged write survives the loss of one disk, a restarted node never trusts its own disk, and a fault of storage costs only time.

## K1: a home whose copies were all empty started as new

Found by simulation seed 83009519, and reproduced on processes by the independent history tester, a model
(`history_k01_two_empty_disks.py`). A leaf and its replica returned with empty disks while their witness was cut off. Answers then
lacked the leaf's rows without a warning.

**Cause.** The absence of evidence counted as proof that the fragment was new.

**Fix.** The catalog records the homes that have been readable. A home that finds no log on any copy starts only after a quorum read shows
no such record. The first reachable voter adds the homes that its link state shows as readable, once a second. A home announces that only
after its first entry is on two disks, so that the loss of one disk raises no false alarm. It also reports to its witnesses at once
instead of after 4 s, which covers the second before the record.

| Rejected by reasoning | Why |
| --- | --- |
| Wait for all witnesses | They may be empty too |
| Each home proposes its own record | 640 changes at the first start, each flooded to 640 nodes |
| Record a home at its first write | A home that is cut off before that write could not take it |

**Cost.** An unseeded node's first start needs a majority of the voters. The catalog has a new field and a new change.

**Test.** `empty_leaf_without_a_witness_does_not_start_as_a_new_node`, also with empty witnesses.

## K2: a write vanished when both of its disks were rolled back

Known from the design, and reproduced by the independent history tester, a model, with the witness running and reachable
(`history_k02_two_old_disks.py`).

**Cause.** A witness heard of a write up to 4 s after its acknowledgement. A restarted home also gave up on its witnesses 0.5 s after its own
start, even if the only route to them led through a replica that started later.

**Fix, partial.** A home with fewer than two connected candidates has one of two witnesses sync the position before it acknowledges a
write. Concurrent writes share a report. The wait for a route to the witnesses now begins when the candidates have replied.

Reporting during replication would hide the latency. But the witness could then know of an entry that was only on the home's disk, and
the loss of that one disk would look like the loss of an acknowledged write.

**Why the rest cannot be fixed.** A home and one candidate that are cut off must take writes. Take two runs. In the first, their disks are
copied, they acknowledge a write, and they restart on the copies. In the second, they stop at the moment of the copy. Every disk and every
delivered message is equal in both. The second must resume by itself, so the first does too. The same holds if every third node that has
the position is unreachable when they restart: the second run must resume beside a dead witness.

**Narrowed later.** A second candidate that had failed silently still counted as a third record until its failure was detected. A write now waits 10 ms
for it, and then reports to the witnesses. This adds up to 10 ms and a round trip to a witness to a write whose second candidate lags. A home without
any witness, as in a triangle, waits only the 10 ms, because a candidate's crash must not delay writes.
`witness_knows_of_a_write_that_a_silently_failed_candidate_has_missed` shows it, and [the simulation](durability.md#k72-the-simulation-excused-too-much-after-an-old-disk) checks the rest.

**Cost.** Such a home's writes take another round trip of up to two hops and a sync, and up to 0.5 s more until a failure of its witnesses is detected. A restart
beside an unreachable witness takes 0.5 s longer.

**Tests.** `witness_knows_of_each_acknowledged_write_of_a_leaf`, and for the rest
`known_bug_rollback_of_both_disks_hides_a_write_of_a_cut_off_pair`.

## K58: an isolated home refuses the table of a write in flight (no fix exists)

Known from the design. The home sends a write, and all its links fail. In one run the write reached a candidate, and a query on the other side has read it. In another it
was lost, and a query there reads the table without it at any later time. The home sees the same in both. An answer without the write breaks the first run's
guarantee that later queries see what one has read. An answer with it breaks the second's, since the later query would lack a write that was read. So the home must
refuse, which the fourth promise permits and the manual's availability table states. The alternative, never to read replicas of an unreachable home, would refuse
queries after every crash.

`write_without_a_replica_is_unknown_if_sent_and_refused_otherwise` shows that a write that was not yet sent causes no refusal.

Three other known delays were read again for a livelock, without a find or a change. K37: writes wait only while the replica reports progress, and the set of
row ids is fixed meanwhile. K36 and STORAGE-5: an abandoned merge records the sizes that exclude it from the next plan, and each finished merge reduces the parts or the stored rows.

**Cost.** None; nothing changed.

## K72: the simulation excused too much after an old disk

- **Found by:** a review by a model.
- **Symptom:** After one backup was restored, any write of that node and of its neighbours could be missing, even a later one. No backup was restored while
  another disk was out. So no seed could show K2 or K3.
- **Fix:** Each acknowledged write records its log position. A restoration reads from every disk which positions it has or has witnessed. A missing write is excused only
  if the backup erased it, and each other disk that knew of it was lost too or belongs to an unreachable witness. A backup may now be the second removed disk,
  and `--schedule old-disks` begins with both disks of a write.
- **Still lenient:** A node counts as lost once an operator has tried to declare it so, and a witness as unreachable once it was after any later step.
- **Test:** `old_disks_hide_only_writes_that_no_reachable_disk_knows_of`.
- **Cost:** None; only the simulation changed.

## STORAGE-1: `23505` for a row that no query saw

Found by the independent storage tester, a model. With the home's disk stalled, an `INSERT` got `40003`, and its repetition got `23505`
at once. The row was in no answer, and a crash lost it (`storage_duplicate_key_of_unconfirmed_row.py`).

**Cause.** Keys are checked against all appended entries. Only a successful write waited for the confirmation of those that it had read.

**Fix.** `WriteGuard::append` releases the write lock and waits for those entries before it returns `23505`, for inline and staged rows
alike. If they are not confirmed in time, it returns `57P03`. Its `40001` does not wait, because that error asserts nothing about the rows. A statement
that runs again under a table lock reads unconfirmed rows too, so its data and constraint errors wait in the same way.

**Cost.** A key violation waits for the writes in flight.

**Test.** `key_of_an_unconfirmed_row_is_not_reported_as_a_duplicate`.

## STORAGE-10: one table without a source stopped the fetch of larger ones

Found by the independent storage tester, a model.

- **Symptom:** A replaced home refused writes to a table that a running replica had.
- **Cause:** The fetcher always asked for the table with the fewest missing rows.
- **Fix:** A table that no source supplies is skipped until the others are complete or have had 2 s. Each such table has its own search for distant sources.
- **Cost:** None.
- **Test:** `table_without_a_reachable_source_does_not_stop_the_fetch_of_a_larger_one`.

## STORAGE-11: an `UPDATE` of a row with a long text blocked other writes

Found by the independent storage tester, a model.

- **Symptom:** One-row insertions got `53000`.
- **Cause:** `estimate_bytes` counts the first entries of a shared dictionary, not the used ones, so a row of 2 MB went into the log.
- **Fix:** Storage counts the entries that the rows use. Operators keep the cheaper estimate, since a shared dictionary is no new memory. A commit also stages
  its tables once they together exceed 256 KiB, which many tables below the threshold did.
- **Cost:** A sort of the dictionary codes of a written batch.
- **Test:** `long_text_and_many_medium_tables_delay_no_other_write`.

## STORAGE-12: another program took the released reserve

Found by the independent storage tester, a model.

- **Symptom:** Neither `TRUNCATE` nor `DROP TABLE` freed the disk.
- **Cause:** A full disk released the whole reserve at once, and no segment was removed without a checkpoint.
- **Fix:** The reserve is released only during a write that needs it. If a checkpoint still fails, the segments of dropped tables are removed without one, except
  those of entries that the log shows as unconfirmed: a start would discard all entries after such a one.
- **Cost:** On a full disk, an append that needs a new block becomes a checkpoint.
- **Test:** `dropped_table_is_freed_although_no_checkpoint_fits`, and `fill_disk` in the other tests of that file.

## STORAGE-2: no statement freed a full disk after a scattered `DELETE`

Found by the independent storage tester, a model.

- **Symptom:** `TRUNCATE` and `DELETE` got `53100`, and `DROP TABLE` freed nothing.
- **Cause:** The reserve omitted the live row ids of rewritten segments, so the checkpoint did not fit, and the log error refused every write.
- **Fix:** The estimate is beside the image that it describes, and counts those ids, missing rows, and the ids that a `TRUNCATE` logs.
  A scattered deletion that does not fit is refused before it is logged. Reserving for every possible deletion was rejected: two bits
  a row can exceed the table.
- **Cost:** A larger reserve for tables with scattered deletions.
- **Test:** `deletion_frees_a_full_disk_after_a_scattered_deletion_was_compacted`, `scattered_deletion_that_does_not_fit_is_refused_and_blocks_no_other`.

## STORAGE-3: a merge that did not fit kept `DROP TABLE` from freeing space

Found by the independent storage tester, a model.

- **Symptom:** 30 s after the drop of 16 MB, a load still got `53100`.
- **Cause:** The compactor always chose the work of the lowest table id, which kept failing.
- **Fix:** Dropped tables come first, and a failed merge postpones only the merges of its table. The rewrite of one segment may use the reserve.
- **Cost:** None.
- **Test:** `merge_that_does_not_fit_blocks_no_later_table`.

## STORAGE-4: a failed load kept its space on the replicas

Found by the independent storage tester, a model.

- **Symptom:** A load that fit got `53100` while every table was empty.
- **Cause:** Staged segments shared one expiry of 600 s, which each later load renewed.
- **Fix:** Each has its own expiry, and the candidate asks the home every 2 s for its last byte. An abort message was rejected, because a crash
  or a partition loses it. A reply releases the segment only if the home has not staged it again meanwhile.
- **Cost:** One small background request every 2 s for each staged segment.
- **Test:** `candidate_releases_the_segments_of_an_abandoned_load_within_seconds`.

## STORAGE-5: compaction took four times the memory limit

Found by the independent storage tester, a model.

- **Symptom:** With 100 constant columns, a home and its replica each reached 1,130 MiB under a limit of 256 MiB.
- **Cause:** A merge was bounded by compressed bytes, and decoded all its rows twice.
- **Fix:** Merges and loads encode one column at a time. A merge whose column exceeds 64 MiB is abandoned, and its segments remember their decoded size, so that
  the next plan is shorter. A node runs one merge of segments at a time. A slice for another copy is bounded by its values and by its encoded size.
- **Second fix:** Texts of 3.5 kB still took 285 MiB under a limit of 128 MiB, because the 64 MiB applied at any limit. The bound is now a twelfth of the
  budget, and a merge charges three copies of its column, even if queries hold the whole budget. On a new cluster, that load then peaked at 61 MiB instead of 210. The rewrite of a single segment still decodes a whole column.
- **Cost:** Segments of long, compressible texts stay smaller, the more so under a limit below 1 GiB. During a merge, queries have up to a quarter less memory.
- **Test:** `merge_of_long_compressible_texts_is_abandoned_and_not_planned_again`, `slice_of_rows_far_above_the_average_size_is_bounded`. `known_bug_rewrite_of_one_segment_decodes_a_whole_column` shows the rest. No test measures the peak; the tester's script does.

## STORAGE-7: a truncated segment ended the node with SIGBUS

Found by the independent storage tester, a model.

- **Symptom:** The next query or key check ended the process.
- **Cause:** Blocks were verified and decoded in a mapping. They could also change between the two.
- **Fix:** Each block is copied out first. During that copy, a handler of SIGBUS replaces the mapping with zeros and the read fails, which
  starts the usual repair. `pread` was rejected: it needs a file descriptor for each segment and index, and a system call for each block.
- **Cost:** One copy of each compressed block that is read. It was not measured.
- **Test:** `read_of_a_truncated_file_is_an_error_on_every_thread`.

## STORAGE-8: an unreadable sector kept the node from starting

Found by the independent storage tester, a model.

- **Symptom:** The process exited for `EIO` on a log or a catalog file.
- **Cause:** Only a wrong checksum counted as damage.
- **Fix:** Such a file counts as absent, so the log is damaged and the content is fetched. Other read errors still stop the start, because the file may be intact.
- **Cost:** The copy fetches all its rows again.
- **Test:** `node_starts_with_an_unreadable_sector_in_any_file`.

## STORAGE-9: a candidate's crash during a load failed unrelated writes

Found by the independent storage tester, a model.

- **Symptom:** A one-row `INSERT` got `40003`.
- **Cause:** The entry was appended although no live candidate had all its segments, and later entries waited behind the download.
- **Fix:** A commit first gathers all its segments on one candidate, without a lock. If that candidate fails after this, the other writes wait for as long as the
  download reports progress.
- **Cost:** One more round trip for each segment of a commit with several large changes.
- **Test:** `crash_of_the_candidate_that_has_the_staged_rows_fails_no_write`.

## An absent replica log hides the loss of a write

Found by an independent tester of variants of earlier bugs, a model.

- **Symptom:** a home lost its disk, and its replica the log file, or the replica restarted on an empty disk before it had the catalog. The home continued without an acknowledged row.
- **Cause:** an absent log counted as damaged only if the node's own log was absent too.
- **Fix:** every absent log starts as damaged. Only a running node that sees itself become a candidate marks it as unused.
- **Test:** `empty_home_refuses_if_the_log_of_a_replica_is_absent`. The tester's scripts cover both triggers.
- **Cost:** one more checkpoint for each new copy. If a node became a candidate while it was off, and the home loses its disk before they meet, the home needs `accept-data-loss`.
- **A consequence, since fixed:** in simulation seed 420002991, an added node reported a possible loss and did not join. That seed no longer fails, but one of 1,296 swept schedules gave the same message.
  The node had crashed between sending its first entry, a configuration, and its confirmation, and one replica had lost its disk. A joining node that the voters confirm has never been readable now starts
  if no copy or witness knows of more entries than incarnations (`added_node_joins_after_a_crash_at_its_first_entry_beside_an_erased_replica`).

## A replica confirmed an entry whose segment it had freed

- **Found by:** The independent tester of the storage fixes, a model.
- **Symptom:** A load had the same segments as older tables, which were dropped during its upload. It was acknowledged, and 100,000 rows
  were gone after the home lost its disk.
- **Cause:** The first fix of [A bulk load that took over ten minutes was acknowledged with rows on one disk](durability.md#a-bulk-load-that-took-over-ten-minutes-was-acknowledged-with-rows-on-one-disk) released a staged segment that the fragment already had, and the
  `DROP` then freed it. That fix only ended the session at a timeout. Nothing checked the segments where an entry is confirmed.
- **Fix:** Each `Append` names the segments of the unconfirmed entries. The replica holds them while it applies the entries, or refuses, and
  the next session uploads them again.
- **Cost:** One byte in each `Append`.
- **Test:** `bulk::candidate_confirms_no_entry_whose_segment_it_has_freed_since_the_upload` in the store, which failed before the fix.

## A lost home's unconfirmed entry contradicted later DDL

- **Found by:** The independent core tester, a model.
- **Symptom:** A home crashed after it logged a migration's rows, and was declared lost, which rolled the DDL back. When it returned, the
  rows took effect, and their new values appeared in the next added column. An unsent `INSERT` violated a later primary key in the same way.
- **Cause:** DDL does not wait for a lost home, but that home still confirmed every entry on its disk.
- **Fix:** Before a lost home lifts its seal, it compares its entries after the sealed position with the catalog. If one changes a dropped,
  locked or unnamed table or violates a key, it discards them all and saves their rows as diverged. After a forced recovery those entries
  may have been acknowledged, so the transaction stays undecided.
- **Rejected:** Discarding such entries always is simpler, but most returns from a blackout would then leave a diverged table. Discarding
  them without saving would lose an acknowledged write if a survivor had an old disk.
- **Limit:** A process that kept running while it was declared lost keeps its entries, because its sessions may have read them.
- **Cost:** After `recover --force`, the locks of a commit that was in flight last until the node returns or is replaced.
- **Tests:** `ddl_recovery::{rows_of_a_rolled_back_migration_*, migration_stays_undecided_*, unconfirmed_write_of_a_lost_home_*}` in the
  engine. Each failed before the fix.

## A replica that lacks one large row floods its link

Found by an independent tester of variants of earlier bugs, a model.

- **Symptom:** with a row of 10 MB on a link of 2 Mbit/s, the writes of a leaf and all grid-wide queries failed without end.
- **Cause:** a slice of one row travelled in one reply at write priority. It outlasted its timeout, and each retry queued another.
- **Fix:** the source stores such a slice as a segment, which travels in chunks at background priority. A source with a full disk still sends it inline.
- **Test:** `fetch_of_one_large_row_delays_no_other_statement`.
- **Cost:** the source keeps that file for the timeout of its download.

## A bulk load that took over ten minutes was acknowledged with rows on one disk

- **Found by:** The independent core tester, a model.
- **Symptom:** After an upload of more than 600 s, which is about 135 MB at 2 Mbit/s, the commit blocked the home's writes for as long
  again. It was then acknowledged although no replica had its first segments. In the test, the replica lacked 1,048,576 of 3,600,000 rows
  after the home's crash.
- **Cause:** A replica released each staged segment 600 s after the request for that segment. The replication session uploaded them again,
  the first expired again, and the session still counted them as present.
- **Fix:** The timeout runs from the last request for any segment. [A replica confirmed an entry whose segment it had freed](durability.md#a-replica-confirmed-an-entry-whose-segment-it-had-freed) has the check that makes any release safe.
- **Related:** Only a segment that took over 2 s extended the timeout of the commit, so a load of many small ones could get `40003`. Each finished
  segment now does. This has no test of its own.
- **Cost:** The segments of a load whose home is unreachable stay on the replica for up to 600 s after its last request, as before. None
  otherwise.
- **Test:** `bulk::candidate_keeps_the_first_segments_of_a_long_upload` in the store, which failed before the fix.

## Rows that no copy had blocked their table for ever

- **Found by:** The independent tester of the operator's tools, a model.
- **Symptom:** A bulk load had reached two disks, and both were lost. After `recover --force`, `restore` and `TRUNCATE` failed for ever with
  `57P03`. Later inserts were acknowledged and could never be read. Only `DROP TABLE` ended that. A segment that is damaged in all copies
  did the same.
- **Cause:** Nothing ever gave up on missing rows.
- **Fix:** A home whose fetches make no progress asks its neighbours, and then all reachable nodes, which ranges of ids they store. It logs
  the number of rows that none has. The existing file `accept-data-loss`, if it follows that report and a second search agrees, makes it log
  a deletion of those rows.
- **Rejected:** A `TRUNCATE` that needs no values. It would make `restore` work, but would also cost the intact rows and those acknowledged
  since.
- **Cost:** A new request between nodes. None on the path of queries or writes. A disk that returns after the acceptance does not offer
  those rows as diverged rows, since they count as deleted.
- **Test:** `lost_rows::accepted_loss_removes_only_the_rows_that_no_copy_has` in the store, which failed before the fix.
  `rows_on_an_unreachable_candidate_are_not_lost` guards the new deletion.

## Small writes to hundreds of tables block other writes (open)

Found by an independent tester of variants of earlier bugs, a model.

- **Symptom:** during a transaction with 3.9 kB for each of 800 tables, other insertions got `53000`.
- **Cause:** tables below 4 KiB are exempt from the bound of a log entry.
- **Failed attempt:** with an exemption of 256 bytes, each table travels as a segment. Another insertion in the test then waited for 4.6 s instead of 3.2 s, so the change was undone.
- **Test:** `known_bug_many_small_tables_delay_other_writes`.
- **Cost:** none; nothing changed.

## A write that read a damaged block failed with `XX001`

Found by the independent storage tester, a model, in its runs with file faults.

- **Symptom:** The write failed although a replica had the block. Queries were retried.
- **Cause:** Only the retry policy of queries knew that error.
- **Fix:** A write reports `40001`, so a single statement is repeated after the rows were fetched, and a client repeats a longer transaction.
- **Cost:** None.
- **Test:** `write_that_reads_a_damaged_block_is_repeated_on_a_valid_copy`.

## Another node's directory hides the loss of a replica's disk

Found on 7d8482e by the independent operations tester, a model.

- **Kind:** wrong answer. **Takes:** several faults and a mistake. **Promise:** D10 (docs/guarantees.md, "Empty or corrupted": the other candidate has heard of the fragment).
- **Trigger:** s001 and s000 have a write that s002 lacks. Both lose their disks. s001 starts empty, and s000 on a copy of the directory of s005, which has a witness log for s000 and no log for s001.
- **Expected:** `57P03` and `may have lost acknowledged writes`, as when s000 starts empty. **Actual:** s001 continues, and the answer lacks the row. 2 of 2 runs; the control passes.
- **Cause:** `load_copies` (crates/storage/src/store.rs) takes any `fragment-<own index>.log` as proof that the disk is not new. An absent replica log is then
  `Unused` instead of `Damaged`, which `check_damaged_candidates` (home/loss.rs) ignores. A directory records neither its node nor the logs that it should have.
- **Same mistake (from reading):** a deleted `fragment-N.log`; and an empty disk that restarts before it has received the catalog, so that it has its own log but not those of later replicas.
  `recover` is not affected, because `list_unverified_nodes` requires `Intact`.
- **Fix:** A directory records its node (see [procedures-1](membership.md#an-edited-topology-file-made-a-node-run-as-another-node)), so s000 refuses to start. The script passes.
- **Limits:** A directory of an earlier release has no name until its first start. An absent replica log still counts as `Unused`, because such a log is
  written only with its first entry; the witness of [K2](durability.md#k2-a-write-vanished-when-both-of-its-disks-were-rolled-back) has to detect that loss. Both variants [were later reproduced and fixed](durability.md#an-absent-replica-log-hides-the-loss-of-a-write).
- **Test:** `used_directory_of_another_node_is_refused`.
- **Cost:** A node refuses another node's directory.

## A leftover `accept-data-loss` file accepted a later loss

Suspected from reading by the independent procedures tester, and reproduced on 7d8482e by the independent operations tester, both models.

- **Symptom:** The file was created on a healthy home. Later the logs of a leaf and of its only replica were corrupted. `count(*)` was 9 of 20
  rows, with no notice.
- **Cause:** Only a starting home read the file, so it stayed, also in backups, and accepted the next loss.
- **Fix:** A reconciled home removes the file within a second. A starting home removes it unless its directory has no log, or its log already
  shows a loss. So an operator can still stop a refusing node, create the file and start the node.
- **Cost:** One failed `open` a second.
- **Test:** `acceptance_file_that_precedes_a_loss_does_not_accept_it`.

## `cutwise_replica_missing_rows` is 0 for an empty replica, so the replacement procedure loses a fragment

Found on 7d8482e by the independent operations tester, a model.

- **Kind:** lost data. **Takes:** plain use: the documented procedure, with no fault. **Promises:** R2 with docs/recovery.md "Replace a node", O3, D2.
- **Trigger:** a leaf has 6 million rows, and a scattered `DELETE` removes 10%. Replace its only replica. Wait for `/health/ready`, 2 s more, and until the
  metric is 0 on every node. Replace the leaf. The script's links have 0.5 Mbit/s; K37 gives a window of about 14 s for 60 million rows at 2 Mbit/s.
- **Expected:** the metric is 5,389,409 until the rows are copied. **Actual:** it is 0 while the replica has no copy. All rows are lost, and the leaf logs `lost acknowledged writes`.
  2 of 2 runs. The control waits for `cutwise.fragments` on the replica, and passes. Also waiting for `cutwise_replica_connected` is not enough: that failed in 2 of 2 runs.
- **Cause:** `handle_session_end` (crates/storage/src/home/state.rs) keeps the peer's `acknowledged` and `missing_row_count`. `CopyStatus::from_copy` (status.rs) therefore reports
  the old disk's 0 until the new disk's first reply, which follows its download of the row ids.
- **Same mistake (from reading):** the value also stays 0 while the link to the replaced node is down. `handle_session_start` sets `is_connected` before the first reply, so
  `wait_for_full_replica` can accept an empty replica for a topology change.
- **Fix:** The end of a session discards the replica's reported count. Until the next reply, it lacks every live row.
- **Cost:** The metric is also above 0 while a complete replica is disconnected.
- **Test:** `replica_lacks_every_row_until_its_new_disk_has_replied`. The script passes.

## An unforced removal discards the only replica of acknowledged writes

Found on 7d8482e by the independent operations tester, a model.

- **Kind:** lost data, and a wrong answer without a warning. **Takes:** a replica that has just stopped, and later the loss of one disk. **Promises:** R14, D2, B2, D10.
- **Trigger:** s001 has the candidates s000 and s002. Stop s002 (SIGSTOP; a power loss looks the same to s001). Insert 99 rows on s001, which s000
  confirms. Remove s000 with `topology apply`, without `--force`, before s001 has detected the stop. 15 s later, restart s002 on its intact disk and s001 on an empty one.
- **Expected:** a refusal of the removal, or all 100 rows, as without the removal.
- **Actual:** the removal succeeds. s001 becomes ready, and `count(*)` is 1. 2 of 2 runs; the control passes.
- **Cause:** `wait_for_full_replica` (crates/engine/src/membership/service.rs) reads cached state, `is_connected && missing_row_count == 0`, and ignores
  `lag_entry_count`. A lag check alone does not fix it: the leaving node confirms its neighbours' writes until `SetTopology` commits, and `prepare_removal`
  does not repeat `CheckReplicas`. Afterwards `list_required_candidates` (crates/storage/src/home/loss.rs) omits removed nodes, so the damaged home does not refuse.
- **Same mistake (from reading):** a remaining replica that lags over a slow link, or that lacks a bulk load which committed after the check. After a forced
  removal of a dead replica, a damaged home continues with no record in `possible_losses`.
- **Fix:** A home sends no entry to a candidate in `leaving_nodes`. After `BeginRemoval`, each home that loses a replica is checked again: a
  remaining candidate must have acknowledged the home's last entry, and have all rows. The first check requires the same.
- **Cost and limits:** One more request for each such home. During a removal, a home whose other candidate is down refuses writes. A forced removal records no possible loss.
- **Test:** `removal_leaves_each_acknowledged_write_on_a_remaining_replica`.

## Replacing two nodes as the manual says destroys the rows of a lost node

Found on 7d8482e by the independent operations tester, a model.

- **Kind:** lost data. **Takes:** one dead node, and then the documented procedure. **Promises:** R2 with docs/recovery.md "Replace a node", R4, D2.
- **Trigger:** s001 (150,000 rows) is dead, sealed and declared lost. s000 and s002 store its rows. Replace s000, and wait for `/health/ready` and for
  `cutwise_replica_missing_rows` to be 0 on every running node. Then replace s002.
- **Expected:** the wait lasts until s000 has every copy that it had.
- **Actual:** it ends while s000 lacks all 150,000 rows. Afterwards no running node stores a segment of s001, and queries fail with `57P03`. 2 of 2 runs.
  The control also waits for `missing_row_count` in `cutwise.fragments` on the replaced node, and passes.
- **Cause:** only a running home exports that metric (`register_storage_metrics`, crates/server/src/http/metrics.rs), and readiness covers only the node's own
  fragment. Neither shows an incomplete copy of a sealed fragment.
- **Same mistake:** tools_missing_rows_metric_is_stale. From reading, the exit status of `cutwise status` ignores incomplete replicas too.
- **Fix:** A candidate of an unreachable or unreadable home exports the metric itself, with the label `home`. It is at least 1 until the copy
  knows the fragment's rows, and counts all rows while no second candidate runs. The manual asks for 0 on every running node.
- **Rejected:** Making readiness wait for replicas. A node would become unready whenever it is chosen as a candidate, and stay so after a forced recovery.
- **Test:** `replaced_node_reports_the_rows_that_it_lacks_of_a_dead_node`.
- **Cost:** The wait between two replacements is longer.

## A home on an old disk ignores the witness behind a lost candidate

- **Found by:** seeds 771000004 and 771000152 of `simulate --schedule old-disks`, with the earlier ping policy (early-pings.md).
- **Symptom:** a write is on the home and one candidate, and a witness has recorded it. The home restarts on an older disk, and `cutwise recover`
  declares that candidate lost. Without `--force` and without a warning, answers then lack the write.
- **Wrong guess:** that this is the known issue of a write that reached no third node. The checker excuses that case; here a running witness had the position.
- **Cause:** witnesses include neighbours of the candidates. The starting home derived them from the candidates that it reconciles with, which omit the
  lost ones. So it skipped the lost candidate's neighbours, the only witnesses that it reaches when its other candidate is cut off in a ring.
- **Fix:** it also polls the witnesses of the logged list and of the catalog's. It then refuses with `has lost acknowledged writes` until the candidate returns or the loss is accepted.
- **Remains:** the command itself succeeds, with a notice that a neighbour is not readable.
- **Test:** `home_on_an_old_disk_polls_the_witness_behind_a_lost_candidate`.

## A write just after an isolation made its table unreadable on a busy node

- **Found by:** The fault scenario `partition` (24 nodes, seed 1), run by the lead developer, a model.
- **Symptom:** 154 of 159 queries of the readable nodes succeeded, against a required 99%. The others got "no node is readable". Release
  7d8482e fails the same five.
- **Cause:** All five went to s019 and s023, which the partitions leave without any neighbour. Each followed a write to a table of the query
  that had begun between 0.1 s before and 0.45 s after the cut and ended with `40003`. A home pings before it sends an entry, so that none
  goes over a dead link. To save a round trip, it skipped the ping for 5 s after a write had waited for a fence, unless the link had been
  silent for 0.5 s. Under a query load that is most of the time.
- **Fix:** A session that has been idle for 20 ms always pings first. The unchanged scenario then answered 159 of 159, in its first run.
- **Remains:** A write that is really in flight at the cut stays in doubt: [K58: an isolated home refuses the table of a write in flight (no fix exists)](durability.md#k58-an-isolated-home-refuses-the-table-of-a-write-in-flight-no-fix-exists).
- **Cost:** One more round trip to a neighbour, overlapped with the home's sync, for a write under a query load. correctness-cost.md has the
  measurement.
- **Test:** `readable_nodes::write_after_an_isolation_is_not_in_doubt_on_a_busy_node`, which failed before the fix.
