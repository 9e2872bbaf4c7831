# sql-7: in list common type

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `real_column IN (numeric_a, numeric_b)` differed from the same test with `OR`.

**Cause:** All operands got one type.

**Fix:** Only two or more items without columns get a common type, and `=` is resolved for each type. The first attempt
compared as the right operand's type, which was wrong for `numeric IN (real, real)`.

**Cost:** None.

**Test:** `crates/differential/tests/slt/operand_conversion.slt`.
