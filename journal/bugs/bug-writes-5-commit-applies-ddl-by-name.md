# writes-5: COMMIT applied DDL to whatever had the name by then

- **Found by:** The independent writes tester, a model.
- **Symptom:** DROP TABLE IF EXISTS of an absent table dropped one that was created later, and a retention landed on another
  column.
- **Cause:** Catalog changes carried only names.
- **Fix:** A transaction carries a fingerprint of each relation that its DDL saw, and the catalog refuses a mismatch with 40001. A
  conditional statement without effect is not recorded, and CASCADE cannot reach a later view. Roles have no id, so ALTER ROLE and
  a grantee still go by name.
- **Cost:** Transactions that alter one table concurrently now conflict.
- **Test:** `concurrent_ddl::commit_applies_ddl_only_to_the_objects_that_its_statement_saw` in the engine, which failed before the
  fix.
