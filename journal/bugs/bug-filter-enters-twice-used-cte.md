# A CTE with two uses, or an INTERSECT, fails on a row that it omits

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `WHERE x = 1` over a CTE with `setting::int AS x` gave `22P02` for a row that the join of the CTE omits. So
did an operand of `INTERSECT` or `EXCEPT`.

**Cause:** The fence of a CTE looked only at written conditions, not at the definitions that they take along, and only
at a join directly below. The columns of a set operation become join keys, which the planner computes before the joins
of the operand.

**Fix:** `binder/fence.rs` follows conditions and the definitions of their columns down the plan. It fences a CTE copy
or a set operand if a fallible call can reach rows that a join, a `HAVING` or a set-returning function omits.

**Failed attempt:** The first version missed a copy inside the copy of another CTE, whose columns have new ids.

**Cost:** A fenced relation is held in memory.

**Test:** `crates/differential/tests/slt/fenced_subqueries.slt`. Before the fix, 16 of its statements differed from
PostgreSQL on running nodes.
