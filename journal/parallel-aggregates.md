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

FOURCORES

## What failed

- Slices by a hash of the key each read all rows. For a percentile by selection, reading is half of the work. Four slices took
  35 to 56 ns of CPU time a row against 14 to 17, and on busy cores 0.47 s against 0.30 s. So only calls that sort use them.
- The hash bucket of a NULL key is NULL, so the first version lost that group. The differential tests found it.

## What remains

Windows, sorts, joins whose rows are not aggregated, and aggregates with runtime filters use one core. The planner prices every
plan for one core, and a trace has the CPU time of the first thread only.
