# indkey starts at 1, regclass sorts by name, and a stored oid is a bigint

**Found by:** Independent testers, who are models. The manual listed the first two as differences.

**Symptom:** `indkey[0]` was NULL, `ORDER BY oid::regclass` disagreed with `<`, and after `CREATE TABLE t AS SELECT
(-1)::oid AS o`, `o = -1` was false.

**Cause:** An array value has no lower bound, a `regclass` is held as its text, and no stored column has either type.

**Fix:** The binder tracks the array columns of `pg_index` through subqueries and CTEs, and shifts their subscripts. It
sorts an object name by its OID. It refuses `min`, `max`, `greatest`, `least` and ordered-set aggregates of such names,
and `CREATE TABLE AS` with either type. `indkey` is still printed and sent as an array.

**Undone:** Refusing `oid` too broke copies of catalog tables, which release 7d8482e makes with the right values. An `oid` is
stored as a `bigint`, and then compares as one.

**Cost:** Those refusals, which a cast avoids.

**Test:** `crates/differential/tests/slt/catalog_orders.slt`. Before the fix, 17 of its statements differed from
PostgreSQL on running nodes.
