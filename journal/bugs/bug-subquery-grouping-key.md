# A subquery or negation is not matched with its key of a grouping set

Found by the independent tester of the SQL fixes, a model.

- **Symptom:** such a key had a value in rows where PostgreSQL gives NULL, in 20 of 1,892 generated queries.
- **Cause:** each occurrence of a subquery got its own column, and some negations were not simplified as PostgreSQL simplifies them.
- **Fix:** equal subqueries are matched with the key. Negated `ANY` and `ALL`, and `IS DISTINCT FROM NULL`, are rewritten first.
- **Remains:** 27 of 3,053 generated statements differ: 22 sort or partition by an uncorrelated subquery, and 5 repeat a key. 61 get `42803`, as for a subquery key in `HAVING`. These have no test.
- **Test:** `exists_is_matched_with_its_grouping_key`. No negated form has a test.
- **Cost:** the subqueries of a grouped query are compared when it is bound.
- **Later:** A key inside another expression is matched when it reads an ungrouped column, and a constant key is matched in windows and `ORDER BY`.
  `nested_group_keys.slt` tests both. The manual lists the difference in sorting.
