# K6: A recovery discards committed catalog changes (narrowed)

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
