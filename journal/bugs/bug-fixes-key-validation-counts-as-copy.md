# ADD PRIMARY KEY with RENAME COLUMN failed beside a writer

- **Found by:** The independent tester of the atomic DDL, a model.
- **Symptom:** `40001` at `COMMIT`, although the other session's row did not violate the key.
- **Cause:** The key's validation query counted as a read that the transaction may have copied.
- **Fix:** Its reads are not recorded. The commit validates the key again under the lock.
- **Test:** `ddl_conflicts::validation_of_a_key_does_not_count_as_a_copy`, which failed before the fix.
- **Cost:** None in availability. Its time was not measured.
