# `OVERLAPS` beside dates drops the time of an untyped operand

Found by an independent tester of variants of earlier bugs, a model.

- **Symptom:** `(day, day + 2) OVERLAPS ('2025-03-29 22:00', '2025-03-30 06:00')` was false for March 30.
- **Cause:** the operands took the common type `date`. PostgreSQL has no such function, and uses `timestamptz`.
- **Fix:** untyped operands beside dates, or alone, are `timestamptz`.
- **Test:** `operand_conversion.slt`. Only the tester's script was run without the fix.
- **Cost:** none.
