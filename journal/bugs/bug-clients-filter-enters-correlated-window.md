# A filter enters a correlated window

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A correlated `sum() OVER ()` or `WITH TIES` missed rows with equal but distinguishable keys.

**Cause:** The fix of sql-8 covered only windows that observe the order of peers, but decorrelation adds keys to every
window.

**Fix:** Decorrelation adds such a key as an expression, which no filter passes, and a filter splits a partition only if
every window of the query has its key. Keeping it above every window failed `predicate_on_a_group_key_sees_each_row`,
because PostgreSQL splits a partition under a plain subquery.

**Cost:** No filter on a `numeric`, float or `interval` key enters a correlated window.

**Test:** `crates/differential/tests/slt/filters_of_equal_values.slt`.
