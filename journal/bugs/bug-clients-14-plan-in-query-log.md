# clients-14: the dashboard showed a plan that `EXPLAIN` denies

**Found by.** The independent clients tester, a model.

**Symptom.** A view's reader saw the estimated number of omitted rows.

**Cause.** Only other roles' plans were hidden.

**Fix.** Each query records the result of `authorize_estimates`.

**Cost.** Such a role sees no predicted rounds either.

**Test.** `requests::query_log_shows_a_role_only_the_plans_that_it_may_explain` in `crates/engine`, which failed before
the fix.
