# sql-12: uncorrelated lateral order

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A `LATERAL` join without an outer reference lost the order of its left side.

**Cause:** Only a reference marked a join as lateral.

**Fix:** The keyword does too.

**Cost:** A `LIMIT` over such a join may need a sort.

**Test:** `crates/differential/tests/slt/derived_order.slt`.
