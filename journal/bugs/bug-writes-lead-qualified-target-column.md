# writes-lead: qualified target column

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `UPDATE t SET other.v = 3` set `t.v`.

**Cause:** The qualifier was ignored, also in the column list of `INSERT`.

**Fix:** Both get `42703`.

**Cost:** None.

**Test:** `crates/differential/tests/slt/written_types.slt`.
