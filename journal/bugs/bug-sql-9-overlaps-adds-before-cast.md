# sql-9: overlaps adds before cast

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `OVERLAPS` was an hour off across a change of daylight saving time.

**Cause:** The length was added before the start was converted.

**Fix:** The endpoints are converted first, and dates with a length become `TIMESTAMPTZ`.

**Cost:** None.

**Test:** `crates/differential/tests/slt/operand_conversion.slt`.
