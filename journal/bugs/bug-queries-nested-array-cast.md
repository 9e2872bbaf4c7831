# queries: nested array cast

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `ARRAY[phases, phases]::text[]` turned each array into a string.

**Cause:** An inner array was detected by syntax.

**Fix:** It is detected by type, and gets the documented `0A000`.

**Cost:** None.

**Test:** `crates/differential/tests/slt/syntax_meaning.slt`.
