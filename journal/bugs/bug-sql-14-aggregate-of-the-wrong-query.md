# sql-14: aggregate of the wrong query

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `count(f.*) FILTER (WHERE m.is_active)` in a subquery aggregated the outer query.

**Cause:** The owning query was found from the lowered call, which had lost `f.*`, `ORDER BY` and the argument of
`pg_typeof`.

**Fix:** Each level counts the names that are resolved in it.

**Cost:** None.

**Test:** `crates/differential/tests/slt/aggregate_levels.slt`.
