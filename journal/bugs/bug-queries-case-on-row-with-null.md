# queries: case on row with null

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `CASE (id, kwh) WHEN (2, NULL::int)` did not match.

**Cause:** It was a row comparison, where PostgreSQL compares records.

**Fix:** It uses `IS NOT DISTINCT FROM`.

**Cost:** None.

**Test:** `crates/differential/tests/slt/syntax_meaning.slt`.
