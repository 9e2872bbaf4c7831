# A shared CTE no longer prunes fragments

**Found by:** The independent client tester, a model, on running nodes.

**Symptom:** A CTE with `max` of a float, grouped by `cutwise_node` and used twice with different node filters, got
`57P03` beside a partition that neither use read. Release 7d8482e answered.

**Cause:** Since 785a642 such a CTE is evaluated once, and only the conjuncts that all uses have entered it.

**Fix:** What the disjunction of the uses' filters implies about each column enters it too. Each use keeps its own
filter.

**Cost:** One more predicate for each such column.

**Test:** `a_shared_cte_reads_only_the_homes_that_some_use_selects` in `crates/sql/tests/integration/plans.rs`.
