# Valid spellings are refused, and invalid qualifiers accepted

**Found by:** Independent testers, models, on running nodes.

**Symptom:** `INSERT INTO a TABLE b`, a source in parentheses, a column `interval`, the aliases `join` and `natural`,
`LIKE ALL ((SELECT ...) UNION ...)` and `WITH (security_barrier)` were errors. `information_schema.abs(k)` was accepted.

**Cause:** sqlparser takes those sources for an alias or a column list, and any expression after `INTERVAL` for a
literal. The binder ignored any known schema.

**Fix:** The tokens are corrected before parsing. PostgreSQL's functions, types and collations exist only in
`pg_catalog`. `CREATE TABLE t (a) AS` gives `0A000`. `pg_catalog.t.k` is still accepted for a column of `public.t`.

**Cost:** A stored view that calls `public.abs` must be replaced.

**Test:** `crates/differential/tests/slt/insert_sources.slt`. Before the fix, 9 of its statements differed from
PostgreSQL on running nodes. So did 14 of `names.slt`.
