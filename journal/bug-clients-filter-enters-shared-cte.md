# A filter on a computed column changed a shared CTE's rows

- **Found by:** The independent client tester, a model.
- **Symptom:** With `x` defined as `scale(rate)` beside a window over `rate`, `WHERE x = 2` outside the CTE changed the window's count from
  3 to 1. With `x` as a cast, a discarded row raised an error. Two of six cases were regressions of [the pruning
  fix](bug-shared-cte-loses-pruning.md).
- **Cause:** The filter was tested before `x` was replaced with its definition.
- **Fix:** A filter enters only if the definitions of its columns, at any depth, pass the same test.
- **Cost:** A filter on a column that is computed by arithmetic or a fallible cast is applied after the CTE.
- **Test:** `filters_on_computed_columns.slt`. Its first four queries failed in the tester's script before the fix.

The independent tester of this fix, a model, found two variants. Both are open. In a plain subquery, or through a join key, such a filter
splits the partition too (`known_bug_filter_on_a_computed_column_splits_a_window`). Keeping it above the projection in `push_filters` had no
effect and was undone, because `inline_projections` has substituted `x` by then. That pass must keep such a definition instead.
A CTE with two uses that is inlined still fails on the discarded row
(`known_bug_filter_enters_a_cte_with_two_uses`), probably because `fence_copy` does not test the definition of `x`.
