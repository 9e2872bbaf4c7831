# Backups and upgrades

**Invariant:** A backup is complete and can be restored, and an upgrade opens a directory whole.

## A node with a small memory limit could not back up its own fragment

- **Found by:** The independent tester of the operator's tools, a model.
- **Symptom:** `53200` for 1.1 million rows of 100 bytes at a limit of 128 MiB.
- **Cause:** An export decoded one whole segment, of up to 128 MiB.
- **Fix:** It evaluates an eighth of a segment at a time. So does a streamed `INSERT ... SELECT`.
- **Cost:** Eight passes over each segment's deletion markers. Not timed.
- **Test:** `large_writes::exported_segment_may_be_larger_than_the_memory_limit`, which failed before the fix.

## A backup replaced a symbolic link or a pipe

- **Found by:** The independent tester of the operator's tools, a model.
- **Symptom:** `cutwise backup` reported success, while the target of the link kept its old content and the reader of the pipe got nothing.
- **Cause:** It renamed its temporary file over the path.
- **Fix:** It follows links, and refuses any other existing path than a regular file.
- **Cost:** None.
- **Test:** `commands::backup_follows_a_link_and_replaces_only_a_regular_file`, which failed before the fix.

## Row expiry fails every restore that takes over a minute

Found by the independent operations tester, a model.

- **Symptom:** `cutwise restore` of a table with a retention uploaded all rows, and then failed with `40001`.
- **Cause:** the expiry deleted rows that the open transaction had deleted too.
- **Fix:** a transaction that deletes all rows of a fragment suspends its expiry.
- **Test:** `expiry_waits_for_a_replacement_of_the_fragment`.
- **Cost:** an idle transaction of that kind postpones the expiry of its table, which is logged.
- **Regression (open, no test):** the independent tester of this fix, a model, noticed that a retried replacement takes the deletion lock before the expiry lock, and the expiry takes them in the other order. `begin_replacement` should skip the suspension under retry locks. The fix stays, because every long restore failed without it.

## A backup after a forced recovery replaces the last complete one

Suspected by an independent operations tester, a model, and reproduced by the test below.

- **Symptom:** a scheduled `cutwise backup` of a fragment that may lack writes prints a warning, exits with 0, and replaces the file that may have been the only copy of those rows.
- **Cause:** the command did not read `may_lack_writes`.
- **Fix:** it reads that column before and after the copy, and then refuses to replace a file. A new file is still written.
- **Test:** `backup_that_may_lack_writes_replaces_no_file`.
- **Cost:** two queries of `cutwise.nodes` if the file exists. Such a job fails until the loss is acknowledged.

## A numeric with 16,381 or more decimal places cannot be backed up

Found by an independent operations tester, a model.

- **Symptom:** `cutwise backup` of a table with `1e-16383` fails with `22003`, and so do binary `COPY FROM` and a binary parameter.
- **Cause:** the binary format pads the fraction to 16,384 digits, and the decoder checked the limit of 16,383 before it removed the padding.
- **Fix:** it removes that digit first.
- **Test:** `numerics_at_the_limits_round_trip`.
- **Cost:** none.

## operations-10: A backup with a row of over 16 MiB could not be restored

- **Found by:** the independent operations tester, a model.
- **Symptom:** Only the restore failed.
- **Cause:** The row limit of `COPY FROM` did not apply to the backup.
- **Fix:** A binary row may have 64 MiB, so existing backups of such rows restore. A backup decodes its rows as a
  restore does, and fails on a larger one.
- **Cost:** The client decodes each row. Not timed. A fragment with a row of over 64 MiB has no backup.
- **Test:** `backup_succeeds_only_if_it_can_be_restored`, which failed before the fix.

## operations-12: the greatest timestamp becomes infinity

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `294247-01-10 04:00:54.775807` of an earlier release reads as `infinity`.

**Cause:** Both are the largest 64-bit integer.

**Fix:** None. Release 7d8482e stores `infinity` with the same bytes and may have merged old segments with new ones, so
a stored value does not tell which is meant. The changelog has an upgrade step.

**Cost:** None.

**Test:** None.

## operations-3: A backup under a role's local scope was empty

- **Found by:** the independent operations tester, a model.
- **Symptom:** `backup --node` succeeded, and its restore deleted every row.
- **Cause:** The command kept the role's default `cutwise.scope`.
- **Fix:** `backup`, `restore` and `load` set the global scope.
- **Cost:** One request.
- **Test:** `backup_ignores_the_default_scope_of_its_role`, which failed before the fix.

## operations-4: a repeated restore stored every row twice

**Found by.** The independent operations tester, a model.

**Symptom.** A restore into an empty fragment was stopped during a link outage and repeated. The fragment then had 200
rows instead of 100.

**Cause.** The second `DELETE` did not see the first restore's unconfirmed entry, and an empty deletion conflicts with
nothing.

**Fix.** In a transaction of several statements, a deletion of all rows first waits for unconfirmed entries. If the
transaction also inserts rows, it replaces the fragment, and the later of two overlapping replacements gets `40001`.
Requiring that no other row survives was rejected, because every restore beside a running ingest would fail. So was a
change to `TRUNCATE`, which needs another privilege.

**Cost.** Such a deletion waits for a replica, and gets `57P03` at the statement instead of the commit if there is none.

**Test.** `key_checks::replacements_of_an_empty_fragment_do_not_add_up` in `crates/engine`, which failed before the fix.

## The backup of a joining node was empty

- **Found by:** The independent operations tester, a model.
- **Symptom:** `backup --node` of a seeded node whose replica was off saved no row with status 0, and its restore deleted the seeded rows.
- **Cause:** Queries omit a node that has not started, and `backup` checked only that the node is a home of the table.
- **Fix:** `backup` refuses a node that has not finished joining.
- **Cost:** That includes a joining node whose rows are already readable.
- **Test:** `backup_of_a_node_that_has_not_joined_fails`, which failed before the fix.

## No node started after an upgrade if `schema.sql` was now refused

- **Found by:** The independent procedures tester, a model.
- **Symptom:** Every node exited on a view option that the earlier release had accepted.
- **Cause:** That of operations-8: the file was bound although a catalog was stored.
- **Fix:** That of operations-8.
- **Cost and limits:** An empty node needs the output of `cutwise topology show` to ignore the file.
- **Test:** `node_with_a_stored_catalog_ignores_an_invalid_initial_schema`.

## After an upgrade, queries waited for an added node that had never started

- **Found by:** The independent procedures tester, a model.
- **Symptom:** `57P03` on all nodes until that node started.
- **Cause:** Catalogs before format 3 do not record which joining nodes are unstarted.
- **Fix:** The first reachable voter proposes `MarkUnstarted` for an unreachable joining node of which no candidate or witness has an entry. It fails
  once the catalog records the node as readable, which every join now does first. It always raises the version, because a voter that
  replays the old log has the mark already, unlike the stored catalogs.
- **Rejected:** Deriving the mark while decoding. An old joining node may have served seeded rows.
- **Cost:** Queries wait about a second after the upgrade.
- **Test:** `queries_leave_out_a_joining_node_that_has_no_mark_and_has_never_run`.

## After an upgrade, queries omitted seeded rows that a joining node had served

- **Found by:** The third independent recovery tester, a model.
- **Symptom:** While that node was off, a count was 0 instead of 3.
- **Cause:** It was marked as unstarted, although the earlier release had let it serve.
- **First fix:** After its start, the first reachable voter marked those absent nodes as started that had written to their log. Queries omitted
  the rows until that change committed. It also ran without an upgrade, and so let rows join that no key check had seen.
- **Fix:** Each node that opens a catalog before format 5 includes the unstarted nodes in its queries, until their replicas show that they
  have never run. The file `unverified-joins` carries that state over a restart.
- **Cost:** After such an upgrade, queries of all fragments wait until the replicas of each unstarted node reply or are declared lost.
- **Tests:** `restarted_voters_do_not_leave_out_an_absent_node_that_has_been_readable`, which now queries at once, and
  `upgraded_nodes_leave_out_a_node_that_has_never_run`.

## A restore reuses the damaged segment that it should replace

Found by the independent operations tester, a model.

- **Symptom:** all copies of a segment had damage that no read had found. A restore was acknowledged, and its rows were then reported as lost.
- **Cause:** segments are named by their content. The home kept its mapping of the replaced file, and a replica confirmed a registered segment without reading it.
- **Fix:** both verify a segment before they reuse it, and replace a damaged one. Discarding damage affects only the damaged instance of that content.
- **Test:** `repeated_load_replaces_damaged_segments_with_its_content`, on real processes. A simulated version passed without the fix.
- **Cost:** a segment that already exists is read twice more.

## `backup` of a table that is pinned elsewhere succeeds with an empty file

Found on 7d8482e by the independent operations tester, a model.

- **Kind:** lost data, of a backup. **Takes:** a plausible mistake. **Promise:** L12.
- **Trigger:** `tariffs` has `WITH (nodes = 's002')`. Run `cutwise backup --table tariffs FILE` through s000.
- **Expected:** the error that `restore` gives there, `has no fragment on node s000`. **Actual:** `saved tariffs on s000`, status 0, and an empty backup replaces the earlier file. 2 of 2 runs; the control passes.
- **Cause:** `describe_fragment` (crates/cutwise/src/commands/backup.rs) checks that the node exists, but not that it is a home of the table. The predicate then prunes every fragment.
- **Same mistake (from reading):** `--node` with such a node, or with a joining node that has seeded rows.
- **Fix:** `describe_fragment` refuses a node that is no home of the table. It costs one catalog query.
- **Test:** `backup_of_a_node_that_is_no_home_fails_and_keeps_the_earlier_file`.

## After an upgrade, a replaced node with the same files accepts no client

Found by the independent operations tester, a model. It was a regression of the fix for the precedence of `NOT EXISTS`.

- **Showed:** with such a view in `schema.sql` and no later DDL, a replaced node reported another initial schema. If the cluster was upgraded
  before its first election, no node served.
- **Cause:** the genesis fingerprint covers the printed text of views, which that fix changed.
- **Fix:** a node without an established catalog takes the cluster's at an equal version if only the text of views and defaults differs.
- **Test:** `a_replaced_node_that_prints_an_initial_view_differently_serves`.
- **Cost:** such a node serves the cluster's definition even if its own file really defines the view differently.

## The voter files of formats 1 and 2 did not open after a refused change

- **Symptom:** after an upgrade from faf4dea or d0c88f3, every voter logged `cannot decode 6003 bytes as ...VoterState` and restarted. No DDL or role confirmation succeeded.
- **Condition:** the old cluster had refused a catalog change, such as the second of two concurrent `CREATE TABLE`, among the 1,024 changes before a voter's last snapshot.
- **Cause:** a voter stores the outcomes of recent proposals, errors included. `Error` gained `restricted_detail` at the time of format 3, so an older error was read one byte too far. Nothing marked `Error` as part of a disk format, and no compatibility check had a refused change.
- **Found** by listing every serialized type that contains an `Error`, before adding another field to it.
- **Fix:** the file has its own `StoredError`, with the bytes of formats 3 and later, which reads the extra byte only from those.
- **Tests:** `an_error_of_each_format_ends_before_the_next_value`; `record_refused_changes` in `scripts/check_compatibility.py`, which fails for both releases with the binary of 58012e47.
