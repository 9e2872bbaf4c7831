# marginals-2: view loses factor home

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** Factors of a model view merged or split.

**Cause:** The home was not traced through shared relations or outer columns, and an expression got that of its first
column.

**Fix:** It is traced through both. `coalesce` takes the home of the operand that it returns, and another expression all
homes. A `varchar` column `cutwise_node` counts. `EXCEPT ALL` and `INTERSECT ALL` combine rows of several homes, so they
must still select `cutwise_node`, as `DISTINCT` must.

**Cost:** None.

**Test:** `crates/differential/tests/slt/model_view_homes.slt`.
