# A block with a routed write failed with 40001 beside DDL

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
