# writes-20: unnest keeps type modifier

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A column that `CREATE TABLE AS` derived from `unnest` rounded later inserts.

**Cause:** The element kept the array's modifier, while subscripts and `nullif` lost theirs.

**Fix:** `unnest` drops it, and the others keep it.

**Cost:** None.

**Test:** `crates/differential/tests/slt/written_types.slt`.
