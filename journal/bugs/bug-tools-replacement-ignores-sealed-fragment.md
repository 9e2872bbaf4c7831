# Replacing two nodes as the manual says destroys the rows of a lost node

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
