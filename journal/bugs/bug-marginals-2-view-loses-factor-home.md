# marginals-2: view loses factor home

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** Factors of a model view merged or split.

**Cause:** The home was not traced through shared relations or outer columns, and an expression got that of its first
column.

**Fix:** It is traced through both. `coalesce` takes the home of the operand that it returns, and another expression all
homes. A `varchar` column `cutwise_node` counts. In a model, `EXCEPT ALL` and `INTERSECT ALL` number the copies of a row
in the order of their homes instead of counting them. `DISTINCT` must still select `cutwise_node`.

**Cost:** None.

**Test:** `crates/differential/tests/slt/model_view_homes.slt`.
