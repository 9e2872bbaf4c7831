# A transaction's rows were visible before its ADD COLUMN

- **Found by:** The independent tester of the fix of K50, a model. That fix caused it.
- **Symptom:** A client read a migration's version row, and then `*` of another table without the added column.
- **Cause:** The rows' log entry precedes the catalog's `Commit`, and a table that was altered but not written had no lock.
- **Fix:** Every name whose definition changes is locked from `Prepare` on. A reader of the home's rows has that catalog version.
- **Cost:** Statements on those names wait during the commit, and for longer if its node fails or they are cut off meanwhile.
- **Open:** Changes of roles and privileges take no lock.
- **Test:** `node_that_has_read_the_rows_of_a_transaction_has_its_added_column`.
