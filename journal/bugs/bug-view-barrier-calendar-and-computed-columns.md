# Errors of date functions and computed columns reveal omitted rows

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A restricted role got `22008` from `date_trunc` of an omitted row at an end of the calendar, `22P02` with
an omitted text from a filter on a computed view column, and `22023` from an invalid unit. `attempt_count` showed an
overflow in an omitted row.

**Cause:** The barrier trusted the times in view columns, and did not see the definitions of those columns. The retry
without speculation lacked `22023`.

**Fix:** A date function is evaluated at both ends of the calendar. If it fails there, it stays above the view. A
condition on a view column that can fail materializes the view and stays outside. `22023` is retried. A role that may
not see a plan sees 0 attempts and rounds.

**Cost:** More restricted views are materialized, and a grouping by month stays above a restricted view's joins. Such a
date filter no longer enters a shared CTE.

**Test:** `crates/engine/tests/integration/view_barriers.rs`, and `crates/expression/tests/integration/totality.rs`,
which applies every function that may pass the barrier to extreme values.
