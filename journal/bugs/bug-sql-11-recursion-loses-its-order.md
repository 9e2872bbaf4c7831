# sql-11: recursion loses its order

**Found by:** Independent testers, models, on running nodes.

**Symptom:** A recursion lost the order of its first operand, of a step that sorts or has `unnest`, and, under a
correlated `LATERAL` join, of its iterations. `LIMIT` and `row_number` in a step read the wrong rows.

**Cause:** The order was derived only after the step had been bound, from the iteration index. A first fix added the
keys of the first operand, which the operators inside the step still could not see.

**Fix:** A step that reads or changes the order is bound again, over a working table that is ordered by a hidden rank.
Its own order gives the next ranks. Other steps inherit the keys of the first operand. A total order starts with the
order of the iterations. A step that ends in a grouping or a join has no order of its own; in PostgreSQL that follows a
hash table or the plan.

**Cost:** A window and an aggregate for each iteration of such a step, even if nothing reads the order.

**Test:** `crates/differential/tests/slt/recursion_order.slt`. Before the fix, 19 of its statements differed from
PostgreSQL on running nodes. Also `derived_order.slt`.
