# Replanning beside a running attempt

## Problem

After the [sizing pass](sizing-pass.md), a tenth of the first runs still took over 3 times their reference time. An aborted
attempt reported the sizes of one rank. `Lookup`, semi joins and anti joins had no limit.

## Method

Seeds 7001 to 7004, 7007 and 7010 ran on 16 nodes, and 7005 and 7006 on 64, with links of 2 Mbit/s and 5 ms. Two or three clusters
shared an 8-core machine. The estimates were tuned on these seeds; [Performance](../../docs/performance.md) has fresh ones.

```sh
benchmarks/generated/run.py --seed 7001 --nodes 16 --phases first new_literals --no-bind --timeout 6 --max-reference 3 --idle 12
```

That gives 395 first runs, and 364 with new literals. A ratio is latency over reference time. Each row is one run, and a difference
of under 5% is noise.

## Each mechanism

| Build | First runs: median, geometric mean | Above 3 | Attempts: 1, 2, 3 | New literals: attempts |
| --- | --- | --- | --- | --- |
| 5ea1b92; one miss in each phase | 1.38, 1.47 | 39 | 340, 54, 0 | 363, 0, 0 |
| 8396824: the sizes of all ranks; as many misses | 1.42, 1.49 | 29 | 356, 38, 0 | 361, 2, 0 |
| The same, `sizing_pass = off` | 1.44, 1.56 | 42 | 389, 4, 1 | 362, 1, 0 |
| aed1b66: replanning beside the attempt | 1.35, 1.37 | 21 | 374, 19, 2 | 359, 5, 0 |
| The same, `sizing_pass = off` | 1.33, 1.36 | 26 | 390, 3, 2 | 362, 2, 0 |
| The same, `shape_feedback = off` | 1.33, 1.36 | 22 | 373, 20, 2 | 344, 19, 1 |

Most of the gain of aed1b66 came in the step that added [value distributions](value-distributions.md), longer prefixes and other work on
operators. Replanning beside the attempt, with two corrections of estimates, changed the geometric mean only from 1.49 to 1.48.

With value distributions, **the sizing pass no longer improves the mean**. Six queries were over 1.5 times faster with it, and four
slower. It stays on for the tail, and for patterns and expressions, which statistics cannot estimate. Feedback saves attempts, but no measurable time.

A pass ran for about half of the first runs. It takes 40 to 140 ms, which is 0.4 reference times, and 250 ms on 640 nodes. A query that
did not need it does not wait for it: the medians with and without it differ by 0.02 reference times.

## Single corrections

| Correction | One query, before and after |
| --- | --- |
| Validity periods and bands are estimated as one range | 374, 119 rounds |
| Skew is kept through a grouping | 0.73, 0.32 s |
| Moved rows lose their locality | A timeout, 5.1 s |
| The planner may choose an 8 times longer prefix | 3.15, 0.15 s |

## What failed

| Design | Result |
| --- | --- |
| A sender aborts as soon as it exceeds its limit | The others had measured nothing yet, and one query took 7 attempts. |
| Sizes are kept although they gave no faster plan | They described only the running plan, and the next query of the shape chose one of 30 s. |
| A pattern keeps a third of the rows instead of a tenth | One query went from 0.87 to 1.84 s. |
| Every prefix has a minimum length | Gains of 10 times, but losses of 1.8 |

The estimate of bands fails on correlated dates. Query `q9.0` of the fresh seed 922017, on 16 nodes, keeps 399,804 rows where 1,912 are estimated.
The measured sizes do not correct that join, so it takes up to 7 attempts. This is not fixed.

## Refusals

With a `cutwise.max_query_time` of 500 ms, aed1b66 refused 27 of the 759 queries. Without that limit, the fastest of them took 0.67 s, so
no plan that the planner finds was affordable. Four refusals took over 2 s, and the slowest 3.1 s.

A local join is now limited by its measured CPU time, instead of a count of its pairs. That covers every kind of join.

## Constants

The planner had 94 named constants at 5ea1b92, 90 at d0c88f3, and 78 at aed1b66. This work removed no rule for a single shape.
