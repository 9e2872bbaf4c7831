# clients-10: a partial sum of omitted rows overflows

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A sum of intervals failed exactly if omitted rows met a condition.

**Cause:** Eager aggregation sums rows that a later join discards.

**Fix:** After an interval or a numeric overflows, the query runs again without eager aggregation. Doing so after every
overflow failed `join_of_more_rows_than_a_bigint_counts_is_summed`, whose second plan was refused.

**Cost:** A true overflow of those types takes a third attempt, whose plan may be slower or refused.

**Test:** `crates/engine/tests/integration/view_barriers.rs`.
