# Aggregates of constants in IN, and CASE on a row of one column

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `0.1::real IN (max(0.1), min(0.2))` was false, and `CASE ROW(x)` matched no NULL.

**Cause:** An aggregate counted as a column, and a row was recognized by its length.

**Fix:** The aggregate's arguments and the written `ROW` decide.

**Cost:** None.

**Test:** `crates/differential/tests/slt/operand_conversion.slt`.
