# clients-22: long number template

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `to_char(1, repeat('9', 65535))` got `XX000`.

**Cause:** `format!` panics on a width above 65,535.

**Fix:** The padding is built separately.

**Cost:** None.

**Test:** `crates/differential/tests/slt/literals.slt`.
