# A model view with USING takes the wrong home

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** Factors of two nodes merged after a join on an `int` and a `bigint`.

**Cause:** `USING` returned the right column if only the left one was converted.

**Fix:** It does so only for types whose equal values can differ.

**Cost:** None.

**Test:** `crates/differential/tests/slt/model_view_homes.slt`.
