# A query in a block failed with 40001 beside DDL

- **Found by:** The independent core tester, a model.
- **Symptom:** 16 of 20 `ADD COLUMN` statements aborted a reader's transaction.
- **Cause:** A query in the mesh whose binding was outdated was repeated only if it was the whole transaction.
- **Fix:** It is bound again, as a local read already was. A restart does not count as a second read under `REPEATABLE READ`.
- **Cost:** None.
- **Test:** `statement_races::query_in_a_block_is_bound_again_after_concurrent_ddl` in the engine, which failed before the fix.
