# Rewrites and plans

**Invariant:** An optimization never changes an answer, and removes no optimization that was valid.

## K14: copies of a varying subplan

**Found by:** A model that read the rewrites. The `IN` variant (K71) had no reproduction.

**Symptom:** `1 IN (q)` was true while `NULL IN (q)` was false, as if `q` were empty.

**Cause:** Each rewrite had its own rule for copying, or none. The NULL test of `IN` read fewer columns than the
equality test, and so broke ties differently.

**Fix:** `may_vary` is the one rule, and `PlanFactory` fails instead of copying such a plan. An uncorrelated `IN` shares
its subquery, and a correlated one computes both tests in one aggregate. The planner's copies for `DISTINCT` aggregates
and outer-join groups also check for equal but distinguishable values. Their two tests over `DISTINCT ON` passed before
the fix, because those copies have the same columns.

**Cost:** A correlated `IN` over a limit or window needs a domain.

**Test:** `crates/differential/tests/slt/single_evaluation.slt`.

## K26: nodes disagree on a float function

**Found by:** A review of the manual by a model. Reproduced on three nodes, one with
`GLIBC_TUNABLES=glibc.cpu.hwcaps=-AVX2,-FMA,-FMA4`.

**Symptom:** 13 of 16 functions gave different sums over two fragments with the same 20,000 values, although both nodes
had glibc 2.36.

**Cause:** Each node called its own C library, which also selects code by the processor.

| Attempt | Outcome |
| --- | --- |
| Refuse a call on a node with another library | The functions were unusable on mixed machines. |
| A fingerprint for each function | Missed `ln` and `log`. |
| One fingerprint, and after a mismatch the crate `libm` until the process ends | Was released. `cos(angle) = stored_cosine` counted 10,000 rows, and after an unrelated query 9,680. |
| Always `libm` 0.2.16 | Differs from glibc, and so from PostgreSQL, for many arguments, among them `exp(1)`. |
| Always `pxfm` 0.2.6, which rounds correctly | Chosen. The fingerprint and its restart are deleted. |

One run over a million uniform arguments, on a busy machine:

| Function | Differs from glibc: `libm` | `pxfm` | ns for each call: glibc | `libm` | `pxfm` |
| --- | --: | --: | --: | --: | --: |
| `exp` | 9.7% | 0.08% | 16 | 16 | 16 |
| `ln` | 5.7% | 0.03% | 11 | 18 | 12 |
| `sin` | 3.1% | 0.15% | 26 | 27 | 21 |
| `x ^ 1.7` | 10.3% | 0.08% | 22 | 56 | 31 |
| `atan2` | 3.1% | 0.02% | 26 | 21 | 20 |
| `log` | 12.0% | 12.1% | 21 | 19 | 13 |
| `sinh` | 0.1% | 26.2% | 30 | 27 | 14 |

`pxfm` also selects code by the processor, so it is portable only because both variants round correctly. A copy with its feature detection
disabled gave identical bits for 12 million arguments of each of 13 functions, and for 40 million pairs of `pow` and `atan2`. The arguments were random bit patterns,
moderate magnitudes and short decimals, and the pairs included special values. That is evidence and no proof; repeat it when the crate is upgraded.

The estimate that selects the scale of a numeric logarithm used the C library too, and now uses `pxfm`.

**Test:** `crates/cutwise/tests/integration/float_libraries.rs`.

## K39: a guard hides a NaN

**Found by:** A model that reviewed the known issues.

**Symptom:** None observed: a NaN in the cost model would have removed a size limit silently.

**Cause:** `round_limit` mapped NaN to the largest limit.

**Fix:** It fails the statement with `XX000`.

**Cost:** None known.

**Test:** `undefined_limit_is_an_error` in `crates/planner/src/output/limits.rs`.

## K52: elements of a shared window array are refused

**Found by:** The differential test.

**Symptom:** Reading one element of `array_agg(x) OVER ()` in each of 20,000 rows failed with `53200`.

**Cause:** The window charged the array to the budget once for each row that shares it.

**Fix:** It counts consecutive references to one array once. A result that holds the arrays still counts each row's,
because its encoding has them all.

**Cost:** One pointer comparison for each row.

**Test:** `crates/differential/tests/slt/shared_window_array.slt`, which was an expected failure, and
`rows_with_one_window_frame_share_the_memory_of_their_array` in `crates/engine/tests/integration/stages.rs`.

## A filter enters a correlated window

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A correlated `sum() OVER ()` or `WITH TIES` missed rows with equal but distinguishable keys.

**Cause:** The fix of sql-8 covered only windows that observe the order of peers, but decorrelation adds keys to every
window.

**Fix:** Decorrelation adds such a key as an expression, which no filter passes, and a filter splits a partition only if
every window of the query has its key. Keeping it above every window failed `predicate_on_a_group_key_sees_each_row`,
because PostgreSQL splits a partition under a plain subquery.

**Cost:** No filter on a `numeric`, float or `interval` key enters a correlated window.

**Test:** `crates/differential/tests/slt/filters_of_equal_values.slt`.

## A filter on a computed column changed a shared CTE's rows

- **Found by:** The independent client tester, a model.
- **Symptom:** With `x` defined as `scale(rate)` beside a window over `rate`, `WHERE x = 2` outside the CTE changed the window's count from
  3 to 1. With `x` as a cast, a discarded row raised an error. Two of six cases were regressions of [the pruning
  fix](rewrites.md#a-shared-cte-no-longer-prunes-fragments).
- **Cause:** The filter was tested before `x` was replaced with its definition.
- **Fix:** A filter enters only if the definitions of its columns, at any depth, pass the same test.
- **Cost:** A filter on a column that is computed by arithmetic or a fallible cast is applied after the CTE.
- **Test:** `filters_on_computed_columns.slt`. Its first four queries failed in the tester's script before the fix.

The independent tester of this fix, a model, found two variants. They were fixed later: in [a plain subquery](rewrites.md#a-filter-on-a-computed-column-splits-a-window-partition), and in
[an inlined CTE with two uses](rewrites.md#a-cte-with-two-uses-or-an-intersect-fails-on-a-row-that-it-omits), whose fence did not test the definition of `x`.

## A model view with USING takes the wrong home

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** Factors of two nodes merged after a join on an `int` and a `bigint`.

**Cause:** `USING` returned the right column if only the left one was converted.

**Fix:** It does so only for types whose equal values can differ.

**Cost:** None.

**Test:** `crates/differential/tests/slt/model_view_homes.slt`.

## A filter on a computed column splits a window partition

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

## A fence kept filters and aggregates out of a join

- **Found by:** The independent tester of the SQL fixes, a model.
- **Symptom:** After [A CTE with two uses, or an INTERSECT, fails on a row that it omits](rewrites.md#a-cte-with-two-uses-or-an-intersect-fails-on-a-row-that-it-omits), a filter such as `wh / hours > 1` on a CTE with two uses lost its pruning, and got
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

## A CTE with two uses, or an INTERSECT, fails on a row that it omits

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `WHERE x = 1` over a CTE with `setting::int AS x` gave `22P02` for a row that the join of the CTE omits. So
did an operand of `INTERSECT` or `EXCEPT`.

**Cause:** The fence of a CTE looked only at written conditions, not at the definitions that they take along, and only
at a join directly below. The columns of a set operation become join keys, which the planner computes before the joins
of the operand.

**Fix:** `binder/fence.rs` follows conditions and the definitions of their columns down the plan. It fences a CTE copy
or a set operand if a fallible call can reach rows that a join, a `HAVING` or a set-returning function omits.

**Failed attempt:** The first version missed a copy inside the copy of another CTE, whose columns have new ids.

**Cost:** A fenced relation is held in memory.

**Test:** `crates/differential/tests/slt/fenced_subqueries.slt`. Before the fix, 16 of its statements differed from
PostgreSQL on running nodes.

## A filter on a column that is computed below a window split its partition

- **Found by:** The independent tester of the SQL fixes, a model.
- **Symptom:** With `scale(n) AS x` in a subquery below `PARTITION BY n`, or in a scalar subquery, `WHERE x = 1` counted 1 row instead of 2.
- **Cause:** Only keys inside computed outputs were marked. These outputs are columns, whose definitions replace them later.
- **Fix:** If a partition key has distinguishable equal values, outputs that read such a computed column or a subquery are marked too.
- **Cost:** Such filters run above the window.
- **Test:** The last two queries of `filters_above_windows.slt`.

## marginals-2: view loses factor home

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** Factors of a model view merged or split.

**Cause:** The home was not traced through shared relations or outer columns, and an expression got that of its first
column.

**Fix:** It is traced through both. `coalesce` takes the home of the operand that it returns, and another expression all
homes. A `varchar` column `cutwise_node` counts. In a model, `EXCEPT ALL` and `INTERSECT ALL` number the copies of a row
in the order of their homes instead of counting them. `DISTINCT` must still select `cutwise_node`.

**Cost:** None.

**Test:** `crates/differential/tests/slt/model_view_homes.slt`.

## The sum of -0 is 0 over some joins

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A sum of only `-0` was `0` if the plan multiplied its terms by row counts.

**Cause:** The vectorized sum of products adds fixed-point numbers, which have one zero. Only the scalar product kept
the sign.

**Fix:** A chunk with a factor of `-0` takes the scalar product.

**Cost:** One more pass over the factors; not measured.

**Test:** `crates/differential/tests/slt/negative_zero_over_joins.slt`. Before the fix, 4 of its statements differed
from PostgreSQL on running nodes.

## plans-1: Joins lost the integer key -1431655765

- **Found by:** the independent plan tester, a model.
- **Symptom:** A join through the holder index lacked that key's matches.
- **Cause:** An integer is its own code, and that one equalled `NULL_CODE`.
- **Fix:** `compute_codes` moves it to the next code, an ordinary collision. The new protocol version discards stored
  indexes.
- **Cost:** One comparison for each key.
- **Test:** `only_a_null_has_the_null_code`, which failed before the fix.

## Leads on plans and marginals that showed no bug

Independent testers, which were models, left these suspicions. A model tried each once on running nodes.

| Lead | Trial | Result |
| --- | --- | --- |
| Colliding variable codes | `c172723` and `c56496206` have one 48-bit code. Eight models on 4 nodes, six of them with sections, gained factors on both | 252 queries, no wrong answer |
| A topology change with section files | A link was removed under the last of those models | Included above |
| A full disk during a section build | Six amounts of free space on a disk of 24 MiB | The same answer each time |
| One table outlasts `statement_timeout` | A query of 33 s with a timeout of 0.5 s | `57014` after 0.6 s, and no CPU time afterwards |
| A fragment of 1.2 million factor rows | A limit of 128 MiB | Answered with a peak of 32 MiB; the values were not checked |
| Spilling on a nearly full disk | An aggregate and a sort of 3 million texts on that disk, beside a writer | Both got `53100`. No write failed, and the reserve stayed |
| Large or damaged key indexes | 2 million keys; files with flipped bytes, zeroed or truncated | Every lookup found its row, and every duplicate got `23505` |
| Replica warming | 9 million rows, a query, a `DELETE`, then the home was killed | The replica gave the home's answer |

`active JOIN model USING (factor_id)` takes the home of `active`, as docs/marginals.md says. Over 6 million shared variables
were not tried.

**Cost.** None; nothing changed.

## A shared CTE no longer prunes fragments

**Found by:** The independent client tester, a model, on running nodes.

**Symptom:** A CTE with `max` of a float, grouped by `cutwise_node` and used twice with different node filters, got
`57P03` beside a partition that neither use read. Release 7d8482e answered.

**Cause:** Since 785a642 such a CTE is evaluated once, and only the conjuncts that all uses have entered it.

**Fix:** What the disjunction of the uses' filters implies about each column enters it too. Each use keeps its own
filter.

**Cost:** One more predicate for each such column.

**Test:** `a_shared_cte_reads_only_the_homes_that_some_use_selects` in `crates/sql/tests/integration/plans.rs`.

## A reduction deadlocks on two trees after its senders have spilled

Found by two independent testers, models, on running nodes.

- **Symptom:** on a ring, a window or `count(DISTINCT)` that spilled waited until its timeout. It is a regression of the fix of plans-2; 7d8482e refused such queries.
- **Cause:** a rank sent all its spilled blocks before it received on any tree. Two ranks that are each other's parent waited for each other's credit.
- **Fix:** each relay sends its share of the blocks in its own future, so that a rank waits only toward the root of one tree. Dealing whole blocks to the trees was rejected, because a few blocks would exceed the byte limit of one tree.
- **Test:** `spilled_senders_that_relay_for_each_other_do_not_deadlock`.
- **Cost:** a rank reads its spilled blocks once more for each tree on which it relays.

## sql-1: correlated cte evaluated twice

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** Two uses of a correlated CTE with a tied `LIMIT` read different rows.

**Cause:** `add_cte` shared only uncorrelated CTEs. The copies were pruned to different columns, by which a sort breaks
ties.

**Fix:** Every CTE for which `may_vary` holds is shared. That also covers groupings of equal but distinguishable values,
for which two uses saw `1.0` and `1.00`.

**Cost:** Such a CTE with several uses is held in memory, does not spill, and takes no key filter.

**Test:** `crates/differential/tests/slt/single_evaluation.slt`.

## sql-11: recursion loses its order

**Found by:** Independent testers, models, on running nodes.

**Symptom:** A recursion lost the order of its first operand, of a step that sorts or has `unnest`, and, under a
correlated `LATERAL` join, of its iterations. `LIMIT` and `row_number` in a step read the wrong rows.

**Cause:** The order was derived only after the step had been bound, from the iteration index. A first fix added the
keys of the first operand, which the operators inside the step still could not see.

**Fix:** A step that reads or changes the order is bound again, over a working table that is ordered by a hidden rank.
Its own order gives the next ranks. Other steps inherit the keys of the first operand. A total order starts with the
order of the iterations. A step that ends in a grouping or a join has no order of its own; in PostgreSQL that follows a
hash table or the plan.

**Cost:** A window and an aggregate for each iteration of such a step, even if nothing reads the order.

**Test:** `crates/differential/tests/slt/recursion_order.slt`. Before the fix, 19 of its statements differed from
PostgreSQL on running nodes. Also `derived_order.slt`.

## sql-12: uncorrelated lateral order

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A `LATERAL` join without an outer reference lost the order of its left side.

**Cause:** Only a reference marked a join as lateral.

**Fix:** The keyword does too.

**Cost:** A `LIMIT` over such a join may need a sort.

**Test:** `crates/differential/tests/slt/derived_order.slt`.

## sql-13: inlined constant escapes case

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `CASE WHEN source > 99 THEN 10 / capacity END` failed although no row took the branch.

**Cause:** Inlining made the branch constant, and folding raised its error.

**Fix:** Unless the statement itself has a failing constant expression, a data error in folding leaves the expression to
run time.

**Cost:** One more pass over the plan.

**Test:** `crates/differential/tests/slt/inlined_constants.slt`.

## sql-2: correlated domain evaluated twice

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A subquery over a correlated `LIMIT` with ties returned 0 of 200 rows.

**Cause:** Its domain came from a second evaluation of the limit.

**Fix:** The source is shared even if it is correlated, and the domain is built through the checked copy.

**Cost:** The source's rows are held in memory.

**Test:** `crates/differential/tests/slt/single_evaluation.slt`.

## sql-5: window order breaks ties

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `DISTINCT ON (meter)` over a window ordered by `hour DESC` gave the earliest hour.

**Cause:** The order of a window was skipped for tie breakers.

**Fix:** A window exposes its keys to every consumer. The windows of one `SELECT` still break ties by their common
input, because PostgreSQL evaluates them in an order of its own.

**Cost:** Further sort keys can cross links.

**Test:** `crates/differential/tests/slt/derived_order.slt`.

## sql-8: filter splits a group

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `term::text = '1 mon'` removed `'30 days'` from a partition before it was counted. A `LATERAL` limit
returned wrong rows in the same way.

**Cause:** Any filter on the keys moved below a window or a grouping.

**Fix:** One that can distinguish equal values stays above a window that observes the order of peers, including those
that decorrelation adds, and outside a shared or materialized relation. PostgreSQL splits a partition under a plain
subquery, which the manual lists as a difference. The first attempt also kept such a filter above every grouping and
window, and failed `predicate_on_a_group_key_sees_each_row`: PostgreSQL applies `HAVING scale(amount) = 2` to each row.

**Cost:** Such a filter no longer reduces the input.

**Test:** `crates/differential/tests/slt/filters_of_equal_values.slt`.

## The sum of -0 is 0

**Found by:** An independent tester, a model.

**Symptom:** `sum` of only `-0` values was `0`, also as a window function. `avg` is `0` in PostgreSQL too.

**Cause:** An exact sum had one zero.

**Fix:** `ExactFloat` has a negative zero, which is the identity of addition and survives a multiplication by a row
count. An exact product of columns from different tables still has no negative zero: the sums of its factors do not
determine the sign, as `{1, -1}` and `{0}` times `-1` show, and the plan must not change the answer.

**Cost:** One more vectorized pass over the values of a float sum; not measured.

**Test:** `crates/differential/tests/slt/negative_zero.slt`. Before the fix, 6 of its statements differed from
PostgreSQL on running nodes.

## A cached plan replaced a literal that was no parameter

- **Found by:** A model that read the cache's rule, and then tried 19 forms on running nodes. Two gave wrong answers.
- **Symptom:** After `SELECT count(*) FILTER (WHERE x > 3) FROM (SELECT level AS x FROM r WHERE level > 3 OR ... UNION ALL ...)`, the same query with `level > 4` also counted `x > 4`.
- **Cause:** The planner moves an aggregate into the branches of a union, where its `x > 3` becomes `level > 3`. The cache recognizes a parameter in the planner's output by its column, operator and value.
- **Fix:** A plan serves only one value of a parameter if that value also occurs elsewhere in the logical plan. The planner's own literals are compared with no stored column.
- **Cost:** One more search for such a shape. The plan for another value then serves all.
- **Tests:** `literal_that_moves_into_a_union_is_not_replaced_with_an_equal_parameter`. The differential test had hardly met a cached plan, because each query drew new settings. It now repeats queries with other literals.
