# Rows left their table without a warning after a discarded `DROP TABLE` (partly open)

- **Found by:** The independent tester of [the previous fix](bug-recovery3-discarded-drop.md), a model, in 6 of 6 runs.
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
