# sql-11: recursion loses its order

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A recursion with `UNION ALL` or a materialized CTE in its step lost the order of its iterations. Every
recursion lost that of its first operand.

**Cause:** The iteration index could not pass those operators, and was the only key.

**Fix:** Such a step is joined with the maximum index of the previous rows. The first operand's keys order the first
iteration. A later row inherits those keys, unless the step groups, sorts or has a union.

**Cost:** One aggregate for each iteration of such a step, if the order is read.

**Test:** `crates/differential/tests/slt/derived_order.slt`.
