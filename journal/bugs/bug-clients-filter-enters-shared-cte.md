# A filter on a computed column changed a shared CTE's rows

- **Found by:** The independent client tester, a model.
- **Symptom:** With `x` defined as `scale(rate)` beside a window over `rate`, `WHERE x = 2` outside the CTE changed the window's count from
  3 to 1. With `x` as a cast, a discarded row raised an error. Two of six cases were regressions of [the pruning
  fix](bug-shared-cte-loses-pruning.md).
- **Cause:** The filter was tested before `x` was replaced with its definition.
- **Fix:** A filter enters only if the definitions of its columns, at any depth, pass the same test.
- **Cost:** A filter on a column that is computed by arithmetic or a fallible cast is applied after the CTE.
- **Test:** `filters_on_computed_columns.slt`. Its first four queries failed in the tester's script before the fix.

The independent tester of this fix, a model, found two variants. They were fixed later: in [a plain subquery](bug-computed-filter-splits-window.md), and in
[an inlined CTE with two uses](bug-filter-enters-twice-used-cte.md), whose fence did not test the definition of `x`.
