# `cutwise_replica_missing_rows` is 0 for an empty replica, so the replacement procedure loses a fragment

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
