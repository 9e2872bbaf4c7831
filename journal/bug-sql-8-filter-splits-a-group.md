# sql-8: filter splits a group

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `term::text = '1 mon'` removed `'30 days'` from a partition before it was counted. A `LATERAL` limit
returned wrong rows in the same way.

**Cause:** Any filter on the keys moved below a window or a grouping.

**Fix:** One that can distinguish equal values stays above both. Stopping it only at a materialized CTE would have left
the windows that decorrelation adds. PostgreSQL itself splits a group under a plain subquery, which the manual lists as
a difference.

**Cost:** Such a filter no longer reduces the input.

**Test:** `crates/differential/tests/slt/filters_of_equal_values.slt`.
