# A lost home's unconfirmed entry contradicted later DDL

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
