# A filter on a computed column splits a window partition

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** With `scale(rate) AS x` beside `count(*) OVER (PARTITION BY rate)`, an outer `WHERE x = 2` changed the
count from 3 to 1. A constant that a join key carried to such a column did the same, also to a `GROUP BY`.

**Cause:** PostgreSQL lets a written filter on a partition key split the partition, and so does cutwise.
`inline_projections` replaced `x` with its definition first, so the filter looked like such a one.

**Fix:** The binder marks a partition key inside each computed output of the window's query, if equal keys can differ.
The mark survives inlining, unions and groupings, and `push_filters` keeps a marked predicate above the window.
`transfer_constraints` derives no predicate that tells equal values apart for an input with a window or a grouping.
`DISTINCT ON` was right already. From reading, a filter below `DISTINCT` or a set operation only chooses among equal
rows.

**Failed attempt:** Keeping the filter above the projection in `push_filters` had no effect, because the projection is
gone by then.

**Cost:** A filter on an expression of a float, interval or unconstrained numeric partition key is applied after the
window.

**Test:** `crates/differential/tests/slt/filters_above_windows.slt`. Before the fix, 12 of its statements differed from
PostgreSQL on running nodes.
