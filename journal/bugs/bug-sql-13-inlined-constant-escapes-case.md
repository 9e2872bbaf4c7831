# sql-13: inlined constant escapes case

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `CASE WHEN source > 99 THEN 10 / capacity END` failed although no row took the branch.

**Cause:** Inlining made the branch constant, and folding raised its error.

**Fix:** Unless the statement itself has a failing constant expression, a data error in folding leaves the expression to
run time.

**Cost:** One more pass over the plan.

**Test:** `crates/differential/tests/slt/inlined_constants.slt`.
