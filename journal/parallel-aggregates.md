# One aggregate on several cores

## Problem

A query used one core however many its node had. DuckDB and ClickHouse were over 3.8 times faster on four.

## Options

| Method | Result |
| --- | --- |
| Threads share each operator's hash table | Rejected without a measurement. Every operator would need locks, and its own handling of spills and cancellation. |
| Each thread runs the whole plan on a *slice* of the largest table | Chosen. Operators are unchanged, and exact sums give the same result for any division. |

A helper thread is an ordinary computation of the scheduler, so preemption, cancellation and the memory limit apply to it. A
simulated node has no scheduler and thus no helpers. The differential tests set a thread count and a small slice size.

## Measurements

The target is a speed-up of 3.2 on four cores. It is not shown, because the machine had no four idle cores. These are single runs of
`benchmarks/scan/first_runs/compare.py --seed 2 --day-count 32 cores` on cores that other processes shared, at a load average of 110 to 170.

| Wall seconds on 1 and 4 cores | cutwise | DuckDB | ClickHouse |
| --- | --- | --- | --- |
| `corr` by meter | 1.23, 0.71 | 2.87, 1.24 | 1.01, 0.72 |
| A sum of quotients over a join | 0.52, 0.30 | 1.82, 1.30 | 0.85, 0.40 |
| `covar_pop` by region | 0.74, 0.79 | 2.25, 1.30 | 1.39, 0.77 |

An earlier run on four adjacent virtual cores gave speed-ups of 1.8 to 1.9 for three other statements, with 1.4 to 2 times the CPU time.

## What failed

- Slices by a hash of the key each read all rows. For a percentile by selection, reading is half of the work. Four slices took
  35 to 56 ns of CPU time a row against 14 to 17, and on busy cores 0.47 s against 0.30 s. So only calls that sort use them.
- The hash bucket of a NULL key is NULL, so the first version lost that group. The differential tests found it.

## What remains

Windows, sorts, joins whose rows are not aggregated, and aggregates with runtime filters use one core. The planner prices every
plan for one core, and a trace has the CPU time of the first thread only.
