# A transaction's rows were visible before its ADD COLUMN

- **Found by:** The independent tester of the fix of K50, a model. That fix caused it.
- **Symptom:** A client read a migration's version row, and then `*` of another table without the added column.
- **Cause:** The rows' log entry precedes the catalog's `Commit`, and a table that was altered but not written had no lock.
- **Fix:** Every name whose definition changes is locked from `Prepare` on. A reader of the home's rows has that catalog version.
- **Cost:** Statements on those names wait during the commit, and for longer if its node fails or they are cut off meanwhile.
- **Test:** `node_that_has_read_the_rows_of_a_transaction_has_its_added_column`.

## Roles, privileges and system tables

These had the same window: a revoked role still read its table, a new role could not log in, and `pg_tables` lacked a new table.

- **Fix:** A statement compares its role and privileges with those after each delegated transaction's commit, and waits if they differ.
  Logins and the system tables of the catalog wait too, but for at most 3 s. Refusing them would lock out the administrator who must
  declare a dead coordinator lost. A statement without relations waits for no role, for the same reason.
- **Cost:** One copy of the catalog for each statement during such a commit.
- **Remains:** A login or a system table shows the old state if the catalog's `Commit` takes over 3 s, or the node reaches no majority.
- **Test:** The first three tests of `access_changes`, which failed before the fix.
