# Equivalent SQL

## Problem

At d0c88f3, billing and reliability queries as analysts write them took up to 70 times as long as a
rewritten form with the same rows, and one was refused. The cheap plan always existed. The planner
could not reach it, because the left side of an outer join never moved, a union or a full join erased
what was known about its keys, and each subquery was decorrelated before the outer `WHERE` was bound.

## Method

16 nodes on one 8-core machine, in two rings with three links between them, at 2 Mbit/s and 5 ms. Each
node has 2 million hourly readings of its own 1,500 meters. Contracts, customers, transformers, prices
and weather are pinned. The content cache is off, and `ANALYZE` has run. Each query ran twice in a row,
before its rewritten form, and every answer equals DuckDB's.

"Before" is one run of d0c88f3 on a machine that was overloaded, so it overstates the rows that are
bound by CPU time. The other columns are from one start of the cluster on an idle machine. They include
the sizing pass and new kernels, and no mechanism was switched off alone. But most queries exercise only
the mechanism in their row.

| Query | Mechanism | Before | First, second run | Rewritten |
| --- | --- | --: | --: | --: |
| A bill by `LEFT JOIN` | Unmatched groups afterwards | 12.4 s | 0.61, 0.34 s | 0.33, 0.38 s |
| Gaps filled from a calendar | Left rows move to their key | 37.9 s | 0.48, 0.38 s | 0.32, 0.37 s |
| Days without readings | The same, and a key for the calendar | 10.2 s | 0.28, 0.16 s | 0.09, 0.09 s |
| Reporting meters of each day | Unmatched groups afterwards, and that key | refused | 0.14, 0.11 s | 0.13, 0.09 s |
| Reconciliation by `FULL JOIN` | A left and an anti join in place | 6.0 s | 0.21, 0.20 s | 0.16, 0.16 s |
| Share of a feeder by `sum() OVER` | Totals return to the rows | 8.2 s | 0.20, 0.20 s | 0.22, 0.25 s |
| Switch states by `LATERAL` | The domain has the outer filters | 5.2 s | 0.11, 0.14 s | 0.58, 0.46 s |
| A trace on `bus IN (a, b)` | A union of the alternatives | 3.8 s | 0.17, 0.19 s | 0.17, 0.16 s |
| `(array_agg(...))[1]` | The first rows of each group | 6.9 s | 0.09, 0.09 s | 0.09, 0.09 s |
| `corr` with a truncated key | The key counts as nearly unique | 3.2 s | 0.43, 0.80 s | 0.40, 0.40 s |

The slow second run of the last query appeared in two starts of the cluster and not in an earlier one.
We did not find its cause.

Steps that were measured between two builds, on second runs:

| Step | Without | With |
| --- | --: | --: |
| A key for the calendar: reporting meters | 1.58 s | 0.09 s |
| The same: days without readings | 1.44 s | 0.28 s |
| Totals return to the rows | 3.00 s | 0.21 s |
| A nearly unique key, so that no exact products are factored | 3.24 s | 0.43 s |
| One join below three `count(DISTINCT)` | 0.37 s | 0.25 s |
| One evaluation of a CTE with four uses | 0.20 s | 0.17 s |

On the generated workload of seed 9302 with 16 nodes and 2 million rows, 4 of 150 forms took more than
1.5 times the fastest form plus 0.2 s. Two were as-of joins by a correlated `LIMIT 1`, and two needed
three attempts.

## Each rewrite alone

A build with a temporary switch in each rewrite ran `benchmarks/generated/analyst_forms.py --seed 1`: 16 nodes on one idle
8-core machine, at 2 Mbit/s and 5 ms, with a million samples each, without the content cache and after one run of every form.
The figures are medians of three alternated runs of the form that gains most. A timeout is one run of over 5 s. A question in
quotes is not in that file, and ran on the same data.

| Rewrite | Question and form | Off | On |
| --- | --- | --: | --: |
| Unmatched groups afterwards | `energy_by_account` 2 | 0.44 s | 0.26 s |
| Left rows move to their key | `missing_hours` 2 | 0.98 s | 0.27 s |
| Left rows are copied | "samples above each of seven thresholds" | 1.66 s | 0.45 s |
| All three, which replace each other in part | `energy_by_account` 2 | timeout | 0.34 s |
| A full join in place | `alarms_and_energy_by_day` 1 | 1.74 s | 0.17 s |
| Joins with each input of a union | `energy_during_alarms_in_two_tables` 2 | 0.37 s | 0.15 s |
| A union partitioned in place | `jumps_across_two_tables` 2 | 0.30 s | 0.14 s |
| Totals return to the rows | `share_of_district` 2 | 2.21 s | 0.17 s |
| The same for `first_value` | `largest_sensor_by_hour` 3 | timeout | 0.30 s |
| One evaluation of a CTE | "four uses of a join's groups" | 1.34 s | 0.38 s |
| One join below several `count(DISTINCT)` | `distinct_counts_of_a_join` 2 | 0.95 s | 0.35 s |
| Null-safe keys by the holder index | `alarm_days_without_samples` 2 | 0.28 s | 0.12 s |
| An extremum for an inequality under `DISTINCT` | `sensors_above_an_earlier_value` 2 | timeout | 0.06 s |
| `EXISTS` by a minimum or a maximum | `latest_sample` 4 | 2.29 s | 0.07 s |
| The same for `<>` | `samples_of_changing_sensors` 2 | 0.51 s | 0.10 s |
| `NOT EXISTS` between two rows, by successors | `tap_at_each_alarm` 4 | 0.41 s | 0.12 s |
| A correlated `LIMIT` as an as-of join | `tap_at_each_alarm` 2 | 0.39 s | 0.11 s |
| A filter above a left join, evaluated below it | `accounts_without_alarms` 3 | 0.18 s | 0.12 s |
| A left join as an anti join | `latest_sample` 5 | timeout | 0.06 s |
| An outer join below an inner join as inner | `energy_of_one_district_through_a_view` 2 | 0.19 s | 0.10 s |
| No left join that only adds duplicates | `plans_through_a_view` 2 | 0.18 s | 0.03 s |
| A count as `EXISTS` | `sensors_above_an_earlier_value` 3 | timeout | 0.06 s |
| `NOT IN` compares only rows with a NULL | `new_values` 2 and 3 | timeout | 0.70, 0.39 s |
| Bounds through joins | `missing_hours` 3 | 0.32 s | 0.22 s |
| Range conditions from a difference | `energy_around_alarms` 2 and 3 | timeout | 0.21, 0.22 s |
| A key for the calendar | `sensors_by_day` 2 | 0.15 s | 0.06 s |
| A union of alternatives | `samples_at_rate_changes` 2 | 0.14 s | 0.06 s |
| The first rows for `array_agg` | `largest_sensor_by_hour` 2 | timeout | 0.17 s |
| Percentiles narrow a join's histogram | "a median over a many-to-many join" | 1.70 s | 0.35 s |
| The domain has the outer filters | "a correlated count under a filtered view" | 0.20 s | 0.25 s |

The last row is a loss, and we did not find why. Its gain in the first table was for a `LATERAL` limit, which is now an
as-of join and needs no domain. We kept it, because it also keeps a subquery from raising errors for rows that `WHERE` removes.

With 640 nodes on that machine, bounds take the counts of `benchmarks/generated/linked_faults.py --seed 5512` from 0.99 s to 0.60 s.

We listed spellings that the rules would probably miss before we ran them. On 5ea1b92, 9 of the first 71 forms took over 1.5 times
the fastest form plus 0.2 s, four of them over 6 s. The generated workloads draw only the grouping over a union among those.

## Groupings over a union

| Design | Result |
| --- | --- |
| Merge a union of disjoint filters on one table into one scan | Not built. It would have made the generated `union` form equal to the plain one, and done nothing for two tables. |
| Keep the placement facts that all inputs share, and add up their statistics | Built. It covers inputs of one table. |
| Move each input's rows to a larger input's rows with their key, and partition the rest among themselves | Built. It takes up to two exchanges between neighbours for each pair of inputs, so it stops at five inputs. |

The third design first lost to a worse plan. `raised_at` is nearly unique, so no instant was on two nodes, and `raised_at::date`
inherited that locality. The planner then elected one node for each day, and took 1.8 s instead of 0.2 s.

## Outer joins from a small side

We built three designs, and the search chooses by cost, because none covers the others.

| Design | Needs | Returns to the left side |
| --- | --- | --- |
| Aggregate the inner join, and add the missing groups | Calls that ignore NULL-extended rows, so not `count(*)` | Nothing but the groups. The right side may be reordered with other joins. |
| Move each left row to one node with its key | A stored key on the right | The claimed keys. Later windows on the key are local. |
| Copy the left rows to all nodes | Nothing | All columns of the condition, for each matched row |

We first meant to give the result of the third design the origin of the right side's columns, so that a
later `count(DISTINCT)` stays local. That is unsound: `ToOwner` expects a NULL only from nodes that
store one. This is why the first design exists.

## Running a CTE once

A rule such as "share every aggregate that is used twice" would keep key filters out of it, which can
cost far more than a second evaluation. So the binder still copies, and the planner finds the copies
again by their structure and plans both forms. The gain was smaller than we expected, probably because
cached segment partials already make a repeated aggregate cheap.

## Faults that the tests found

| Fault | Found by |
| --- | --- |
| A join over a union's inputs kept the origins of the rows that it had copied, so one group got two owners. | The differential test, 1 in 16,523 queries, and a generated workload |
| A bound passed through `date + interval` as if days were microseconds. | The differential test, 1 in 101,211 |
| The join with a window's totals output its keys, although its profile did not list them. | The same run, once |
| A count became `EXISTS` although another subquery's condition still read it. | The differential test, 1 in 21,395 |

Runs of about 20,000 queries had missed the second of these. A new rewrite needs the full run.

## Infinite times

`infinity` is the greatest integer of its type, so comparisons, keys and zone maps are unchanged. One
test of each batch sends it to the scalar code if it has such a value, instead of a branch in every
kernel. `extract(year ...)` of it fails, because `NUMERIC` has no infinity here.

## Two wrong answers from the outer-join strategies

Both were found by fresh seeds after the strategies had landed, and both are fixed by narrowing a strategy.

- Relocating the left rows to their matches claimed a partitioning by the key. Unmatched and NULL keys stay on their
  nodes, so that holds only for a left input on one node. On 640 nodes, the NULL group came back 640 times.
- Copying the left rows finds the unmatched ones by their exact values. A merging exchange kept only one of `'1 month'` and
  `'30 days'`, so the other row seemed unmatched. That cause is from reading the code; the reproduction passes without the
  strategy. It no longer applies if the condition reads a left column with such values.

## An audit of the rewrites

Reading the outer-join strategies again, for NULL keys, equal values, duplicates and errors, found no further fault in them. It
found a class that no generated query can reach, because each of those has one correct answer: a `LIMIT` with ties or
without an order that is evaluated twice. Ties are broken by the columns that remain after pruning, and an unordered limit takes
rows as they arrive, so two copies can differ.

| Copied by | Symptom | Fix |
| --- | --- | --- |
| Holistic aggregates of different values | 1,949 of 2,000 rows, as groups of one copy lacked a partner | One shared evaluation |
| Grouping sets with a holistic call | A total that was not the sum of its groups | The same |
| The NULL test of `IN` | From reading only | The limit gets an order, if its column may be NULL |

The first version of the second fix shared a join, whose columns decorrelation then moved. That gave two wrong answers and an
internal error in 73,000 generated queries, which we had run only after the change was on the main branch.

## Forms that are still slow

The last changes had these gains. Each is one run before and one after, on different builds.

| Change | Before | After |
| --- | --- | --- |
| A running total over peer groups | 5.59 s | 0.12 s |
| A join on `x = a OR y = b` | 1.87 s | 0.15 s |
| A group over a union of aggregates (seed 9413, query 49) | 2.37 s | 0.35 s |
| A percentile over a join (seed 7002, query 24) | 3.1 s | 0.32 s |

On `69cbe03`, five forms of `benchmarks/generated/analyst_forms.py --seed 93021` remain above 1.5 times their fastest form plus 0.2 s.

| Form | Its time | Fastest form |
| --- | --- | --- |
| `NOT IN` of a row | 0.88 s | 0.27 s |
| A distinct count over a `MATERIALIZED` query | 1.28 s | 0.31 s |
| `FULL JOIN` below an aggregate | 0.76 s | 0.07 s |
| Two `LEFT JOIN`s tested with `OR` | 1.02 s | 0.08 s |
| `cume_dist` | 0.55 s | 0.09 s |

On earlier builds, two generated queries timed out in every form: a band join of a table with itself (seed 71003, query 7), and a full
join (seed 71017, query 48). We changed nothing for them.
