# Four leads about statements

**Found by:** Leads of independent testers, who are models.

**Symptom:** `CREATE TABLE IF NOT EXISTS ... AS` ran its query, and failed with its error, although the table existed.
`EXPLAIN TABLE t` and `PREPARE p AS TABLE t` gave `42601`. From reading, `COPY` failed on an invalid default of a column
that it supplied.

**Cause:** The query ran before the name was checked, sqlparser does not accept `TABLE` there, and `COPY` evaluated the
whole default row.

**Fix:** The name is checked first, against the newest catalog. `TABLE` becomes `SELECT * FROM` there. `COPY` evaluates
only the defaults that it needs. `ON CONFLICT ON CONSTRAINT` with an unknown name now gives `42704`, as in PostgreSQL,
and names the key.

**Ruled out:** `TRUNCATE` of a temporary table in a read-only transaction gives `25006` in PostgreSQL too.

**Cost:** None.

**Test:** `crates/differential/tests/slt/statement_forms.slt`. Before the fix, 6 of its statements differed from
PostgreSQL on running nodes. `copy_evaluates_only_the_defaults_of_omitted_columns` covers `COPY`.
