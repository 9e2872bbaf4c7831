# A seeded replica restored rows that violate an added key

- **Found by:** The independent tester of the fixes, a model.
- **Symptom:** A seeded home exited after `ADD PRIMARY KEY`. Started with an empty directory, it restored the keys 1, 1 and NULL from its
  seeded replica.
- **Cause:** Only the seed record on the home's disk was compared with the catalog, and never the rows.
- **Fix:** A node validates the keys of its rows before it marks itself as started, in a change that fails if those tables have changed. A
  restarted voter no longer marks an absent node as started, except [after an upgrade](bug-recovery3-upgrade-omits-joining-node.md).
- **Cost:** One scan of the seeded keys at a join. A node with a violation must be removed and added again.
- **Test:** `seeded_rows_of_a_replica_join_only_if_they_satisfy_an_added_key` failed before the fix.
