# writes-11: A role read a renamed table without a privilege

- **Found by:** The independent writes tester, a model.
- **Symptom:** A grant on a new view exposed the table that had had its name.
- **Cause:** The name was resolved in the transaction's old catalog, and the privilege in the current one.
- **Fix:** Both use the one catalog that is replayed for the statement.
- **Cost:** None.
- **Test:** `concurrent_ddl::privilege_is_checked_on_the_relation_that_is_read` in the engine, which failed before the fix.
