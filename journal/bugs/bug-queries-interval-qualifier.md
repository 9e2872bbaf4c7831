# queries: interval qualifier

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `interval '1 day 2' hour` was one day.

**Cause:** The qualifier was the unit only of a lone number.

**Fix:** It is the unit of the last number.

**Cost:** None.

**Test:** `crates/differential/tests/slt/syntax_meaning.slt`.
