# Valid spellings get a syntax error

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `42601` for a `CROSS JOIN` nested without parentheses, `LIKE ALL (SELECT ...)`, `substring(s FOR n FROM i)`
and `SELECT x ON CONFLICT`; `42883` for `generate_subscripts` in reverse.

**Cause:** sqlparser reads only other spellings, and the function lacked its third argument.

**Fix:** `regroup_tokens` rewrites them. `INSERT INTO t (VALUES ...)` and `(WITH ...)` without a column list still get
`42601`.

**Cost:** None.

**Test:** `crates/differential/tests/slt/spellings.slt`.
