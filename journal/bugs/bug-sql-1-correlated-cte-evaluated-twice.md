# sql-1: correlated cte evaluated twice

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** Two uses of a correlated CTE with a tied `LIMIT` read different rows.

**Cause:** `add_cte` shared only uncorrelated CTEs. The copies were pruned to different columns, by which a sort breaks
ties.

**Fix:** Every CTE for which `may_vary` holds is shared. That also covers groupings of equal but distinguishable values,
for which two uses saw `1.0` and `1.00`.

**Cost:** Such a CTE with several uses is held in memory, does not spill, and takes no key filter.

**Test:** `crates/differential/tests/slt/single_evaluation.slt`.
