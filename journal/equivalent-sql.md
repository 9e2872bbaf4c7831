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
