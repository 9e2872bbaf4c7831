# writes-8: returning omits joined columns

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `RETURNING *` lacked the tables of `FROM` and `USING`.

**Cause:** Only the target was in scope.

**Fix:** The plan outputs the joined columns that `RETURNING` reads after the written row.

**Cost:** None.

**Test:** `crates/differential/tests/slt/joined_returning.slt`.
