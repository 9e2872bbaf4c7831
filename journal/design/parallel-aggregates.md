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

## With aggregates on codes

The machine still had no four idle cores, so these are the CPU seconds of the busiest thread, in single runs of `compare.py --seed 90377 --day-count 32 cores`. Their ratio bounds the speed-up on idle cores.

| Statement | One core | Four cores | Ratio |
| --- | --: | --: | --: |
| `by_meter_and_hour` | 0.60 | 0.19 | 3.2 |
| `float_correlation` | 0.84 | 0.27 | 3.1 |
| `sag_energy` | 0.27 | 0.07 | 3.9 |
| `loaded_voltage` | 0.14 | 0.05 | 2.8 |
| `feeder_hours` | 0.14 | 0.05 | 2.8 |
| `register_steps`, a `lag` in slices by hash (seed 4817) | 0.56 | 0.31 | 1.8 |

The window's slices each read all rows, and together take twice the CPU time.

## What remains

Sorts, windows and joins whose rows are not aggregated, and aggregates with runtime filters use one core. The planner prices every
plan for one core, and a trace has the CPU time of the first thread only.
