# A fence kept filters and aggregates out of a join

- **Found by:** The independent tester of the SQL fixes, a model.
- **Symptom:** After bug-filter-enters-twice-used-cte.md, a filter such as `wh / hours > 1` on a CTE with two uses lost its pruning, and got
  `57P03` beside a partition. A count over a many-to-many join went from 0.03 s to a timeout, although no row was invalid.
- **Cause:** Every statement that could meet an invalid row got a fence, which materializes the whole join.
- **Fix:** A statement first runs without its fences. Only after a data exception is it bound again with them, on the transaction's earlier
  writes. On another home, that run follows a savepoint. Filters outside a fence still prune homes, by their names alone.
- **Remains:** Inside a view, other roles than administrators always get the fences. The error of a first run, or just its record in
  `cutwise.queries`, would reveal an omitted row, which is worse than a slow or refused query.
- **Cost:** Such a statement is bound twice, and with an invalid row it runs twice.
- **Test:** `view_barriers::fallible_filter_prunes_a_cte_with_two_uses`. Statements of that form failed on running nodes before the fix.
  `fallible_filter_prunes_an_inner_view_for_a_restricted_role` and `fallible_filter_prunes_a_cte_in_a_routed_transaction` were expected failures.
- **Regression (fixed):** pruning the other side of a join inside a materialized CTE changes rows that the outer filter discards. A division by such a count then fails with `22012`, in 2 of a tester's 150 queries.
  It also revealed rows that a restricted view omits. Only inner joins and semijoins now pass such a filter to their other side.
  The test is `filter_on_a_home_reveals_no_row_that_an_outer_or_anti_join_omits`.
