# Planning on measured sizes

## Problem

The [row sample](statistics-sample.md) had 1,024 rows, so it could not tell 21 rows from 3,429 in a large table. It also
copied rows of pinned tables to every node. A wrong estimate was corrected one exchange at a time, in up to seven
attempts, and the next query of the shape repeated them all. Nothing checked a local join.

## Method

All figures are single runs of `benchmarks/generated/run.py --nodes 16 --no-bind`, on links of 2 Mbit/s and 5 ms. Four to six
clusters shared one 8-core machine. A ratio is latency over reference time. Two runs of one build differed by 5% in the median
ratio, so a smaller difference means nothing.

## Each mechanism

Seeds 9413, 9416, 9417 and 9419, with `--rows 2000000 --max-reference 3 --timeout 5`: 196 first runs, and 181 with new literals.
These seeds suggested only the rule of the last row. Release d0c88f3 also lacks the other work on indexes, kernels and rewrites.

| Build | First run: median, p90 | Above 3 | Attempts: 1, 2, more | New literals: median, p90 | Attempts: 1, 2, more |
| --- | --- | --- | --- | --- | --- |
| d0c88f3; 5 and 4 queries failed | 2.00, 15.3 | 78 | 186, 2, 3 | 1.72, 6.9 | 172, 2, 3 |
| `sizing_pass = off` | 1.62, 3.3 | 24 | 193, 3, 0 | 1.56, 3.2 | 180, 1, 0 |
| `shape_feedback = off` | 1.54, 3.2 | 23 | 178, 18, 0 | 1.54, 3.1 | 161, 20, 0 |
| Both on | 1.48, 3.3 | 23 | 179, 17, 0 | 1.46, 2.7 | 172, 9, 0 |
| A later build, which sizes a refuted shape first | 1.49, 3.0 | 20 | 178, 18, 0 | 1.44, 2.7 | 175, 6, 0 |

The sizing pass gains less than expected, barely more than the noise. Most second attempts are its own aborts. The worst
ratios that were inspected have accurate estimates and lack a strategy: a group over a `UNION ALL` of two aggregates moves
both inputs, at 20 times its reference time.

## When to measure

A pass takes 40 to 70 ms on 16 nodes, and 200 ms on 640. A query with a network time of under three passes runs none, and
pays nothing. For slower ones, two designs were built. These are 213 queries of seeds 9201 to 9308, with `lookup = off`.

| Design | Geometric mean of the ratios | Second attempts |
| --- | --- | --- |
| Always before the first attempt (commit f6339ba) | 1.165 | 3 |
| Beside it, unless the plan takes over ten passes | 1.155 | 31 |

On 16 nodes they are equal. The second was chosen for 640 nodes, where waiting made a five-table query with correct
guesses take 0.61 s, of which its attempt was 0.40 s. The two were not compared at that size.

## Correcting a join

One query joins 10 million rows to 10 on a skewed text, and keeps 420,000 where 21,000 were estimated. No filter is involved.

| Correction | Attempts |
| --- | --- |
| The size of the exchange that failed | 5. Each new plan sent the same rows by another exchange. |
| Pessimistic estimates: the most frequent key matches, and key columns are correlated (commit f6339ba) | 5 |
| The measured error multiplies the matches of every join column below that exchange | At most 2 |

An attempt reports only the exchanges that ended on the rank that aborts it. [Later work](replanning.md) gathers the others, and replaces the limits below.

## Limits

An exchange was stopped at 4 to 8 times its estimate, whatever that cost, and every guessed transfer of over 2 s was aborted
once. The limit is now a delay of twice the plan's predicted time, and the second rule is gone.

A local join counts its pairs exactly once its first rows suggest too many. Extrapolation alone could refuse a query whose
frequent key comes first. On 36 million rows, a join without keys that was predicted at 383 s is refused in 0.16 s. Two queries
with too many bytes are refused in 0.01 and 0.21 s. A chain of several such joins took 6 s, because counting the outer join
enumerates the inner.

## Rules

| Before | Now |
| --- | --- |
| Rules for `LIMIT 1`, a counted `LIMIT` and `row_number() = 1` | One rewrite that limits duplicates. It also covers `lag` and `lead`: one such query went from 2.8 to 0.67 s, and another from a timeout to an answer. |
| 3% of the rows were assumed to be remote from their key's node | The share comes from the statistics of the key, or of the column that it is joined by. Each transformer's peak hour takes 0.7 s in one attempt, against 2.3 s in two. |

The first version of that share ignored that 4 feeders cannot be local to 16 nodes, and a window by feeder took over 3 s
instead of 0.21 s.

The planner has 94 named constants, against 90 at d0c88f3. This work removed about as many as it added.
