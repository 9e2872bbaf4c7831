# A parameter takes its type from a later clause

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `INSERT ... VALUES (1, $1) ON CONFLICT ... WHERE $1 > 0` described `$1` as `integer`, and stored 1.00 for
1.4.

**Cause:** The first use of a parameter sets its type, and the clauses were bound in another order than in PostgreSQL.

**Fix:** A description binds them in PostgreSQL's order.

**Cost:** A description binds the `WHERE` of a modification with `RETURNING` twice.

**Test:** `crates/differential/tests/slt/parameter_clause_order.slt`. Before the fix, 7 of its statements differed from
PostgreSQL on running nodes.

The independent tester of the fix, a model, found that `LIMIT` was still bound before `OFFSET`, so that `LIMIT $2 - $1 OFFSET $1` gave
`42725`. They are swapped, and the test file has that query.
