# A subquery or negation is not matched with its key of a grouping set

Found by the independent tester of the SQL fixes, a model.

- **Symptom:** such a key had a value in rows where PostgreSQL gives NULL, in 20 of 1,892 generated queries.
- **Cause:** each occurrence of a subquery got its own column, and some negations were not simplified as PostgreSQL simplifies them.
- **Fix:** equal subqueries are matched with the key. Negated `ANY` and `ALL`, and `IS DISTINCT FROM NULL`, are rewritten first.
- **Test:** `exists_is_matched_with_its_grouping_key`. No negated form has a test.
- **Cost:** the subqueries of a grouped query are compared when it is bound.
