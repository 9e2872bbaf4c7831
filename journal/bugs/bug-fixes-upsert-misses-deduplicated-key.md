# ON CONFLICT missed a key that its transaction had deduplicated

- **Found by:** The independent tester of the fix of writes-13, a model.
- **Symptom:** After `DELETE` of a duplicate and `ADD PRIMARY KEY`, an upsert inserted the key again, and the commit got `40001`.
- **Cause:** The lookup returned one committed row for each key, which could be the deleted duplicate.
- **Fix:** The lookup skips the rows that the transaction has deleted.
- **Cost:** Each key check first marks those rows. That was not measured.
- **Test:** `upsert_finds_the_row_that_remains_of_a_duplicated_key`.
