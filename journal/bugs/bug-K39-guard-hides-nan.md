# K39: a guard hides a NaN

**Found by:** A model that reviewed the known issues.

**Symptom:** None observed: a NaN in the cost model would have removed a size limit silently.

**Cause:** `round_limit` mapped NaN to the largest limit.

**Fix:** It fails the statement with `XX000`.

**Cost:** None known.

**Test:** `undefined_limit_is_an_error` in `crates/planner/src/output/limits.rs`.
