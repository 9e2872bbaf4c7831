# sql-8: filter splits a group

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `term::text = '1 mon'` removed `'30 days'` from a partition before it was counted. A `LATERAL` limit
returned wrong rows in the same way.

**Cause:** Any filter on the keys moved below a window or a grouping.

**Fix:** One that can distinguish equal values stays above a window that observes the order of peers, including those
that decorrelation adds, and outside a shared or materialized relation. PostgreSQL splits a partition under a plain
subquery, which the manual lists as a difference. The first attempt also kept such a filter above every grouping and
window, and failed `predicate_on_a_group_key_sees_each_row`: PostgreSQL applies `HAVING scale(amount) = 2` to each row.

**Cost:** Such a filter no longer reduces the input.

**Test:** `crates/differential/tests/slt/filters_of_equal_values.slt`.
