# Computing by keys that have moved

## Problem

On 640 full-size nodes, windows, percentiles and self-joins by key took 8.2 s in the median, for a limit of 0.25 s
([full-size-history.md](../measurements/full-size-history.md)). Seven of twelve shapes spent 5 to 10 s on links.

1. The election of a key directory sent all 1.25 million keys to the centre and back, although 98% are private.
2. All rows of a shared key then moved to one holder. The largest node shares about 200 meters, with 8,700 rows each.

## The bytes that must move

A moved key's rows are disjoint in time on its two holders, apart from late rows. `lag` needs one row of the other holder, a join with
the previous week 168, daily groups one group, and a median the values between the two holders' own medians.

## Options

| Option | Verdict |
| --- | --- |
| Elect among the index's shared keys only, and move the minority's rows | Removes the centre, but a quarter of the shared rows still move: 0.3 million for the largest node, or 1 to 3 s on its links. Not built. |
| Exchange ranges of times, and then the rows within reach | Chosen. It is exact for any layout, and moves all shared rows only if they interleave. |
| One operator for each protocol | Rejected. One flag on `ToHolders` suffices, and the rest is joins and aggregates that the planner composes, prices and tests. |
| Remove the shared keys from the main pass, and compute them apart | Rejected for windows and joins. The selection copies every column of every row, whereas a halo changes few batches. Aggregates do this after grouping, when few rows are left. |
| Repeated rounds of buckets for a percentile | Not needed. The true percentile lies between the holders' own, so one round suffices. |

A window's halo rows carry the offset of their sender. A flag would not do: two identical rows on two nodes must have the same order on both, or each takes
the other for its predecessor. An unbounded frame adds a *carry*, the aggregate of the rows beyond the halo, by a join after the window.

## Each step's gain

Five nodes of the full-size generator (`full_grid.py define --nodes 5 --min-rows 1000000 --seed 3`), of which the largest has 59 million rows in each table.
Times are seconds, of single first runs. The machine had a load average of 60 to 130 on 32 cores, and one binary's CPU time varied by up to 2x.

| Shape | Before: time, CPU | Overlaps: time, CPU | With key ids: CPU |
| --- | --- | --- | --- |
| `reading_gaps` | 1.01, 0.82 | 1.01, 0.96 | 0.98 |
| `duplicate_readings` | 1.73, 1.49 | 0.96, 0.93 | 0.74 |
| `median_load_per_meter` | 2.37, 1.95 | 1.14, 1.09 | 1.04 |
| `repeated_faults` | 0.98, 0.94 | 0.64, 0.62 | 0.52 |
| `switch_state_at_fault` | 5.52, 2.02 | 1.67, 1.55 | 1.60 |
| `trips_after_faults` | 3.41, 1.77 | 1.85, 1.82 | 0.60 |
| `mean_daily_peak_per_tariff` | 1.41, 1.27 | 0.62, 0.60 | 0.63 |
| `jumps_against_previous_week` | 5.09, 2.64 | 2.12, 2.10 | 1.77 |
| `spikes_above_moving_sum` | 2.57, 1.54 | 1.76, 1.73 | 1.49 |
| `longest_open_switches` | 4.88, 1.31 | 1.17, 1.16 | 0.99 |

The last two columns have the best of two or three runs, and the last also has other changes to the scan. The noise exceeds most of its differences, so the profiles are the better evidence:

| Change | Share of a profile, before and after |
| --- | --- |
| Key ids from the scan, in place of hashing | 14 to 18% of the shapes by meter; none |
| One copy of each row, by releasing whole times and not cutting batches before a filter | `memmove` 14 to 16%; 8 to 10% |
| No fast bins in glibc's allocator | 13.5%; 7.5%. A cache of large blocks for each thread gave 5.5%, and was not worth its memory and code |
| A band join sorts a small input that has no order | `trips_after_faults` searched a range index for each of 26 million rows |

The busiest link carries 2.2 kB for `reading_gaps`, 1.4 kB for `duplicate_readings` and 5.5 kB for the medians. On 640 full-size nodes, the overlaps alone took the class from
a median of 8.2 s to 2.7 s, and its slowest from 22.2 s to 4.0 s. The largest node's CPU time then decided.

## Wrong guesses

- **The nearest rows by `row_number`.** A row is joined once with each other holder's range. Two holders with the same edge made it count twice, and `lag` at an offset
  of 2 lost a row. The comparison with a central copy found that on two of six seeds. The halo now counts distinct times.
- **Copies dominate.** Removing most copies and all hashing gained under a third. A vectorized gather of 4,096 values takes about as long as the hash lookup's arithmetic.

## What stands in the way

The largest node takes 12 to 30 ns a row, against an aim of 8 and rooflines of 2. No step has over a fifth of it.

- The rows of the shared keys take a pass of their own, 0.13 to 0.2 s. Zone maps could skip most blocks, given the times at which holders overlap. Without a stored summary, the ranges take a further pass.
- A window makes about ten passes over each batch: decoding, the merge, ties, each delay, the keys' values, the halo's filter and the query's own. The roofline has one.
- An as-of join is a window and a join with periods, at 27 ns a row. One pass with each key's latest row would be a band join without a lower bound, at about 8.
- A window without a time order is still partitioned and sorted.
