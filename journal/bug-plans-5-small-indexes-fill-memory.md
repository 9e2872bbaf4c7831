# plans-5: small holder indexes fill the memory

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** 24 indexes of 90,000 keys took 45 of 50 MB, and statements failed with `53200` on an idle cluster.

**Cause:** An index of under 100,000 keys was never evicted.

**Fix:** That minimum applies only while all indexes together take at most 1/32 of the budget. The holder lists of
shared keys are still not evicted.

**Cost:** Under memory pressure, small indexes are read from the disk again.

**Test:** `small_indexes_are_evicted_if_they_fill_the_memory` in `crates/engine/tests/integration/stored_metadata.rs`.
