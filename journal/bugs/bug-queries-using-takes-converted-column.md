# queries: using takes converted column

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** An inner join `USING` an integer and a numeric gave 1 for 1.00.

**Cause:** The merged column was always the left one.

**Fix:** It is the right one if only the left needs a conversion.

**Cost:** None.

**Test:** `crates/differential/tests/slt/syntax_meaning.slt`.
