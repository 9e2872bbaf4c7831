# Access control

**Invariant:** A role learns only what it may read, also from errors, plans and logs.

## A resumed or cut-off node accepted old passwords (partly open)

- **Found by:** Earlier reviews by models; it was a documented exception.
- **Symptom:** A password that had just been replaced logged in on a node that resumed from a pause.
- **Cause:** Logins read the local catalog at once.
- **Fix:** A node notices its start, a gap of 1 s in its clock, and the loss of the voters. The next login then reads the catalog
  version from the voters, if a majority is reachable. A read at every login was rejected for its round trip.
- **Cost and limits:** That login waits up to 2 s for links and 5 s for the voters. A node that stays cut off must keep working,
  and keeps its roles. Open sessions get the change by the flood.
- **Test:** `a_resumed_node_learns_of_a_dropped_role_before_a_login`.
  SQL logins got the same call later; `test_resumed_node_refuses_a_replaced_password` failed without it.
- **The warning:** A check of every kind of restriction, alone and in blocks with and without rows, found that `ALTER ROLE ... SET` and
  `RESET` named no node. Lost and unstarted nodes, which can accept logins, were left out too. Both are fixed, and
  `access_changes::every_restriction_names_the_nodes_that_lack_it` failed before.
- **Why the rest cannot be fixed:** The argument of [K21](schema-changes.md#k21-a-cut-off-node-answered-with-old-definitions-partly-open) applies, with a collector's login and
  `INSERT` as the statement that must succeed. Refusing the revocation instead would leave the role its access on every node.
- **Later:** That argument covers only logins and inserts. [Leases](../design/role-leases.md) now limit the rest.

## A node without a majority accepts a catalog from any certified node (narrowed)

- **Found by:** Earlier reviews by models; it was a documented exception.
- **Symptom:** A certified node that claims the cluster's id replaces an isolated node's catalog, with its roles, through a topology probe.
- **Cause:** A node whose neighbours are all dead must learn of a new link from a node that it may never have heard of.
- **Considered:** Delivering only the link changes nothing, because the same node then floods its catalog over it. Accepting only known members
  does not exclude a node that was removed during the partition, and breaks a reconnection through an added node. Signatures of a majority of the
  voters need a chain through every change of voters, and fail after a forced recovery.
- **Fix:** A probe's catalog must have this node's genesis, and keep the index of each of its nodes.
- **What remains, and why:** A key holder that forges a successor. Its bytes equal those of a node that was added during the partition, through
  which docs/recovery.md promises a reconnection. Promise 3 assumes that nodes do not lie.
- **Tests:** `isolated_node_refuses_an_unrelated_catalog_that_has_its_cluster_id`;
  `known_bug_isolated_node_accepts_a_forged_successor_of_its_catalog`, expected to fail.
- **Cost:** None in availability. Its time was not measured.

## K49: a login that raced its role was locked out

**Found by.** The history checker, in its `lifecycle` scenario.

**Symptom.** A new session got `42501`, "has a new password".

**Cause.** The session read the verifier before the authentication read it again.

**Fix.** The session opens after the authentication, with the verifier that it used. An unauthenticated socket is
therefore not in `pg_stat_activity`.

**Cost.** None.

**Test.** `test_login_may_precede_the_arrival_of_its_role` in `tests/operations/test_sessions.py`.

## clients-1: EXECUTE skips the view barrier

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** An error of a prepared statement quoted a row that the view omits.

**Cause:** `EXECUTE` created a binder with the default mode, which inlined views.

**Fix:** It inherits the barrier, and the default is the safe mode. Views with a limit, and correlated subqueries that
can fail without a failing expression, now get the barrier too.

**Cost:** Those statements hold the view in memory.

**Test:** `crates/engine/tests/integration/view_barriers.rs`.

## clients-10: a partial sum of omitted rows overflows

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A sum of intervals failed exactly if omitted rows met a condition.

**Cause:** Eager aggregation sums rows that a later join discards.

**Fix:** After an interval or a numeric overflows, the query runs again without eager aggregation. Doing so after every
overflow failed `join_of_more_rows_than_a_bigint_counts_is_summed`, whose second plan was refused.

**Cost:** A true overflow of those types takes a third attempt, whose plan may be slower or refused.

**Test:** `crates/engine/tests/integration/view_barriers.rs`.

## clients-14: the dashboard showed a plan that `EXPLAIN` denies

**Found by.** The independent clients tester, a model.

**Symptom.** A view's reader saw the estimated number of omitted rows.

**Cause.** Only other roles' plans were hidden.

**Fix.** Each query records the result of `authorize_estimates`.

**Cost.** Such a role sees no predicted rounds either.

**Test.** `requests::query_log_shows_a_role_only_the_plans_that_it_may_explain` in `crates/engine`, which failed before
the fix.

## clients-19: the log showed a password whose keyword was in a string

**Found by.** The independent clients tester, a model.

**Symptom.** `SELECT format('... PASSWORD %L', 'secret')` was logged whole.

**Cause.** Only keyword tokens were searched, and the log did not redact the error.

**Fix.** The text is searched, and cut at its first literal or after the keyword. Both logs get the same redacted error.

**Cost.** Harmless statements with the word are cut too, unless it ends their only literal.

**Test.** `requests::query_log_has_neither_quoted_passwords_nor_long_messages` in `crates/engine`, which failed before
the fix.

## clients-20: some Unicode passwords could never log in

**Found by.** The independent clients tester, a model.

**Symptom.** A password with U+1F21A got `28P01` from libpq.

**Cause.** libpq applies the checks of SASLprep before the normalization, and the `stringprep` crate after it.

**Fix.** A password on which the two differ is refused with `22023`. Following libpq would lock out the `cutwise`
commands, whose client uses that crate.

**Cost.** Such passwords cannot be set.

**Test.** `requests::password_that_clients_normalize_differently_is_refused` in `crates/engine`.

## clients-9: extract skips the view barrier

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `extract(year FROM ...)` of an infinite timestamp failed exactly if an omitted row met a condition.

**Cause:** `can_fail` tested only the time 0.

**Fix:** It also tests `infinity`. The planner still evaluates `extract` early, and runs the query again without that
after `0A000`. `can_hit_limit` finds the remaining failures, oversized results and the ends of the calendar; they
require the barrier and stay outside it. Materializing every restricted view was rejected, because large ones would get
`53200`. A date function of a view's own column is trusted, so an omitted row within days of an end of the calendar can
still cause an error.

**Cost:** `extract(year ...)` is no key of the holder index. Concatenation over a restricted view holds the view in
memory.

**Test:** `crates/engine/tests/integration/view_barriers.rs`.

## clients-lead: a locked-out session read portals and view definitions

**Found by.** The independent clients tester, a model.

**Symptom.** After a password reset, a binding error showed a view's text.

**Cause.** The role was checked only after binding.

**Fix.** `check_login` precedes binding and each read of a portal.

**Cost.** None.

**Test.** `requests::locked_out_session_binds_no_statement` in `crates/engine`, which failed before the fix.

## An error of a view reveals a row that its inner view omits

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A restricted role's `SELECT *` got `22P02` with the text of an omitted row, if the view joined on
`note::int` of an inner view.

**Cause:** Only the reader's expressions were kept out of a view. The view's own join key moved below the join that
omits the row.

**Fix:** Every inner view and subquery of a restricted view gets the [fence of a
CTE](rewrites.md#a-cte-with-two-uses-or-an-intersect-fails-on-a-row-that-it-omits), for any call that can fail. The conditions of a single `SELECT` still have no
order, as in PostgreSQL.

**Cost:** For a restricted role, such an inner view is held in memory.

**Test:** `conditions_of_a_view_do_not_read_the_rows_that_an_inner_view_omits`, whose first case was an expected
failure.

## A cast in a correlated subquery revealed an omitted row

- **Found by:** The independent tester of the SQL fixes, a model.
- **Symptom:** A filter on `(SELECT note::int)` of an inner view or a CTE gave `22P02` with the text of a row that its join omits.
- **Cause:** The search for a fence saw the cast only in the right input of the correlated join, which does not have its column.
- **Fix:** If a condition reads that input, its expressions also count as conditions on the left input.
- **Cost:** More fences.
- **Test:** Two more views in `view_barriers::conditions_of_a_view_do_not_read_the_rows_that_an_inner_view_omits`.

## Local scope reveals the rows that a restricted view omits

Found by an independent tester of variants of earlier bugs, a model.

- **Symptom:** after `SET cutwise.scope = 'local'`, a view with `NOT IN` returned rows that another node's rows exclude.
- **Cause:** the scope also narrows the scans inside a view.
- **Fix:** such a view gets `42501` for a restricted role, unless fewer input rows can only give it fewer rows. The check precedes normalization, which removes a join with an empty scan.
- **Test:** `local_scope_adds_no_row_to_a_restricted_view`.
- **Cost:** under local scope, such a role cannot read a view with an aggregate, a window, a limit, an outer join or a subquery of a narrowed table.

## `marginals` quotes a row that an inner view omits

Found by an independent tester of variants of earlier bugs, a model.

- **Symptom:** a cast in a restricted model view failed with the text of an omitted row.
- **Cause:** only views in `FROM` got the fences around their subqueries.
- **Fix:** both use `guard_restricted_view`.
- **Test:** `conditions_of_a_model_view_do_not_read_the_rows_that_an_inner_view_omits`.
- **Cost:** such an inner view is materialized for a restricted role.

## operations-11: An upgrade widened a view of a system table

- **Found by:** An independent tester, a model, on running nodes.
- **Symptom:** `SELECT * FROM cutwise.nodes` in a view of 0.1.0 had 13 columns instead of 8 after an upgrade.
- **Cause:** A view recorded the column counts of user relations only.
- **Fix:** A new view also records those of the tables in `cutwise`. The decoder of catalog formats 1 and 2 marks a view with its
  format, and the binder gives it that release's columns. Counts were the first plan, but the old binaries showed that six views
  of `pg_catalog` had changed too, four of them not at their end. The lists therefore have names.
- **Trap:** A node that skipped a release marks a view differently. Logged transactions hold fingerprints of views, so those leave
  out the mark.
- **Limit:** A view that an earlier upgrade has widened keeps those columns, because nothing records where it came from.
- **Test:** `compatibility::views_of_system_tables_keep_the_columns_of_their_release` opens directories that both binaries wrote.
- **Cost:** A view stores more column counts in the catalog.

## Errors of date functions and computed columns reveal omitted rows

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

## writes-11: A role read a renamed table without a privilege

- **Found by:** The independent writes tester, a model.
- **Symptom:** A grant on a new view exposed the table that had had its name.
- **Cause:** The name was resolved in the transaction's old catalog, and the privilege in the current one.
- **Fix:** Both use the one catalog that is replayed for the statement.
- **Cost:** None.
- **Test:** `concurrent_ddl::privilege_is_checked_on_the_relation_that_is_read` in the engine, which failed before the fix.

## writes-15: A role was denied its own temporary table

- **Found by:** The independent writes tester, a model.
- **Symptom:** It got 42501 if a permanent table had the same name.
- **Cause:** The binder checked the privilege by name.
- **Fix:** The binder skips the check if the resolved table is temporary.
- **Cost:** None.
- **Test:** `concurrent_ddl::temporary_table_needs_no_privilege_on_the_table_that_it_hides` in the engine, which failed before the
  fix.
