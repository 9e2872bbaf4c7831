# K14: copies of a varying subplan

**Found by:** A model that read the rewrites. The `IN` variant (K71) had no reproduction.

**Symptom:** `1 IN (q)` was true while `NULL IN (q)` was false, as if `q` were empty.

**Cause:** Each rewrite had its own rule for copying, or none. The NULL test of `IN` read fewer columns than the
equality test, and so broke ties differently.

**Fix:** `may_vary` is the one rule, and `PlanFactory` fails instead of copying such a plan. An uncorrelated `IN` shares
its subquery, and a correlated one computes both tests in one aggregate. The planner's copies for `DISTINCT` aggregates
and outer-join groups also check for equal but distinguishable values. Their two tests over `DISTINCT ON` passed before
the fix, because those copies have the same columns.

**Cost:** A correlated `IN` over a limit or window needs a domain.

**Test:** `crates/differential/tests/slt/single_evaluation.slt`.
