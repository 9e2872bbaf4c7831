# A rename does not wait for a write that is in a log

Found by the independent core tester, a model.

- **Symptom:** an `INSERT` waited for a slow sync. A rotation renamed the table and copied it without that row. The row was then acknowledged, and dropped with the old table.
- **Cause:** the commit drained only the writes of copied tables and of those with a new key.
- **Fix:** it also drains each table that keeps its rows and changes a name.
- **Test:** `redefinition_waits_for_a_write_that_has_passed_its_check_of_the_catalog`.
- **Cost:** `RENAME` and `DROP COLUMN` fail with `57P03` while a running home cannot take writes, or lacks rows of the table.
