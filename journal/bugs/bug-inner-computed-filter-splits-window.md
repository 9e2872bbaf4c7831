# A filter on a column that is computed below a window split its partition

- **Found by:** The independent tester of the SQL fixes, a model.
- **Symptom:** With `scale(n) AS x` in a subquery below `PARTITION BY n`, or in a scalar subquery, `WHERE x = 1` counted 1 row instead of 2.
- **Cause:** Only keys inside computed outputs were marked. These outputs are columns, whose definitions replace them later.
- **Fix:** If a partition key has distinguishable equal values, outputs that read such a computed column or a subquery are marked too.
- **Cost:** Such filters run above the window.
- **Test:** The last two queries of `filters_above_windows.slt`.
