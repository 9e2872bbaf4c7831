# A key check beside a DROP gave 42P01 instead of 40001

- **Found by:** The independent core tester, a model.
- **Symptom:** An open `COPY` into a table with a key got "cannot read : the table with id 1 was dropped" after a concurrent rebuild, which
  no client retries.
- **Cause:** The store's error for a freed table reached the client from the key checks of a statement and of a commit, and from a local
  read.
- **Fix:** The key checks report the conflict. A local read compares the definitions first, and so is bound again.
- **Cost:** None.
- **Test:** `ddl_conflicts::key_check_of_a_copy_conflicts_with_a_drop`, which failed before the fix.
