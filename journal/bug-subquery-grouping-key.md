# An `EXISTS` is not matched with its key of a grouping set (open)

- **Found by:** The independent tester of the SQL fixes, a model.
- **Symptom:** With `GROUPING SETS ((EXISTS (...)), (a))`, the same `EXISTS` in the select list is false in a row where PostgreSQL
  gives NULL. Of 1,892 generated queries with grouping sets, 20 differed, before and after bug-rewritten-group-keys.md. The 14 that were
  read have a subquery inside a key, or a negated key.
- **Cause:** Not diagnosed. A similar query over `VALUES` had the right number of NULLs.
- **Fix:** Not attempted.
- **Cost:** None.
- **Test:** `known_bug_exists_is_not_matched_with_its_grouping_key`. No negated form has a test.
