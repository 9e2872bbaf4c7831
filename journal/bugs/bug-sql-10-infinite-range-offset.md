# sql-10: infinite range offset

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A frame with an infinite offset was empty at an infinite key.

**Cause:** The bound was infinity minus infinity.

**Fix:** That bound excludes no number, as in PostgreSQL. A NaN offset gets `22013`.

**Cost:** None.

**Test:** `crates/differential/tests/slt/operand_conversion.slt`.
