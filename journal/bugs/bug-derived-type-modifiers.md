# CREATE TABLE AS drops type modifiers

**Found by:** An independent tester, a model; narrowed by comparing 12 forms of query with PostgreSQL.

**Symptom:** A table from a recursive CTE or from `ARRAY(SELECT ...)` stored 1.239 where PostgreSQL stores 1.24. The
other forms agreed.

**Cause:** The binder removed the modifiers of the working table and of the array.

**Fix:** Both keep them.

**Cost:** None.

**Test:** `crates/differential/tests/slt/derived_modifiers.slt`. Before the fix, 5 of its statements differed from
PostgreSQL on running nodes.
