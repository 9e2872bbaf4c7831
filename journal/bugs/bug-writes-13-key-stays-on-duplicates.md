# writes-13: A primary key stayed although the deletion of its duplicates failed

- **Found by:** The independent writes tester, a model.
- **Symptom:** The table kept both the key and the duplicates.
- **Cause:** The key committed before the rows.
- **Fix:** That of [K50](bug-K50-ddl-commits-without-rows.md).
- **Cost:** None beyond that fix.
- **Test:** `atomic_ddl::key_is_added_only_together_with_the_deletion_of_its_duplicates` in the engine, which failed before the
  fix.
