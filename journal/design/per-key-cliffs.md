# Queries by key that fell off the one-pass paths

## Problem

[At full size](../measurements/full-size-groups.md), `duplicate_readings` took 3.3 s on one node and 0.3 s on others of its size. The question was what else takes ten times its usual time, for other data or another spelling.

I generated that node's fragment (s075 of seed 62847, 54 million rows a table), beside three neighbours with the keys that they share with it. I then wrote 58 statements by key as an analyst would, and ran some on six other layouts of 20 million rows.
All times are CPU seconds of that node, in single runs on one core. The machine's load average was 50 to 90, and one binary varies by 25%.

## The cause on s075

An aggregate uses the time order if it has many groups. It estimated its buckets from 128 sampled blocks, and multiplied by the buckets between two samples **only if no two samples were equal**. A block of late rows and an ordinary one started in the same hour.
The estimate fell from 8,736 to 127, and 54 million groups went through a spilling hash table. The estimate now subdivides the median gap, so no single sample decides it.

## Each change's gain

The last column is from a seed drawn afterwards: the largest of five nodes, with 59 million rows (`full_grid.py define --nodes 5 --min-rows 1000000 --model-rows 5000 --seed 54442`). Those statements were tuned on, and its answers were not checked.

| Change | Statement | Before | After | Fresh seed |
| --- | --- | --: | --: | --: |
| The estimate of buckets | `duplicate_readings` | 3.3 | 0.29 | 0.21 |
| | Duplicates with different values | 14.8 | 1.7 | 1.0 |
| | `NOT EXISTS` of the next hour's reading | 10.8 | 1.9 | 2.3 |
| Comparisons in doubles with an error bound | Above five times the meter's mean | 4.5 | 1.06 | 1.3 |
| The same, and a count shares its sum's ring | Above four times a moving average of decimals | 6.6 | 1.6 | 1.2 |
| The same, and sums of doubles as limbs and unboxed terms | Below a moving average of doubles | 3.4 | 1.2 | 1.5 |
| The same for exact products | Beyond five moving deviations | over 25 | 5.5 | 3.9 |
| Block minima instead of a queue for each key | A moving maximum of 24 rows | 2.8 | 1.3 | 1.3 |
| One queue for all keys | A `RANGE` sum of hourly readings | 2.2 to 3.4 | 2.0 | 2.6 |
| | A `RANGE` count of faults, whose times all differ | 2.2 | 1.9 | 2.4 |
| A second cursor in that queue | A `RANGE` frame that ends an hour earlier | 11.7 | 2.7 | 2.5 |
| Windows by bucket, with halos; only repeated rows are sorted | `DISTINCT ON (meter_id, read_at)` | over 15 | 0.66 | 0.84 |
| | `count(*)` over the same partition | 10.7 | 0.43 | 0.39 |
| Windows by bucket | A running total for each day | 7.9 | 2.1 | 2.2 |
| | A reading's share of its day | 6.2 | 3.7 | 4.1 |
| Only repeated keys are hashed | `DISTINCT` of whole readings | 7.3 | See below | 0.71 |
| A merge restores the order after a shift by months | A join with the previous month | 9.4 | 3.1 | 2.3 |
| Durations are selected by rank | The median time between faults | 7.2 | 3.1 | 2.9 |
| An average is a quotient for `max` | The highest moving average | 3.3 | 1.5 | 1.1 |
| Kernels for Booleans, two text columns and `IS DISTINCT FROM` | Changes of a switch; of a cause | 1.7; 4.3 | 0.64; 1.2 | 0.79; 0.86 |
| Lookups in separate passes, and no cut of a long batch | The largest step of each meter | 1.4 | 1.1 | 0.79 |

| Layout of 20 million rows | `reading_gaps` | `corr` | A moving sum | Cause |
| --- | --- | --- | --- | --- |
| 250,000 meters | 1.07 to 1.00 | 4.4 to 2.2 | 3.2 to 1.8 | Carries left the table one word at a time, with a cache miss for each; vector gathers |
| 400,000 meters that come and go | 3.0 to 2.3 | 3.1 to 1.9 | 3.1 to 1.9 | The same, and ties |
| 24 readings for each meter and time | 2.0 to 1.2 | 0.3 | 2.7 to 1.7 | Tied rows were sorted by comparisons |

Twenty meters and Zipf-distributed keys with distinct times had no cliff, nor had twelve loads that each cover the whole year. The last two take up to about three times as long for each row.

## What failed, and wrong guesses

- **Columns aligned to cache lines** in the allocator changed nothing in two alternating runs of 16 statements, and were removed.
- **Buckets for every ranked window.** The peak hour of each meter and day went from 1.8 to 7.1 s, because a day is too short for the limit on the rank to drop rows. Such a window now uses buckets only if its partitions are nearly single rows.
- **Halos after the local ranking.** The planner shared the unfiltered window among three readers, which each ran it: 5.2 s. A window by bucket is now ranked once, after its halo.
- **The shared queue** was meant to halve `RANGE` frames, and gained little. For hourly readings, its 150,000 entries leave the second-level cache. For faults, each row mispredicts a branch in each sum.
- On s075's lopsided cluster, the planner divides the `DISTINCT` of whole readings by `energy_kwh`, and that plan takes 9.6 s. Its aggregate of the scan takes 0.5 s.

## What remains slow

| Statement | Seconds | Why |
| --- | --: | --- |
| A descending `row_number` with a limit above 1,024 | 12 | No scan runs backwards in time, so the rows are partitioned and sorted |
| `ntile` by a measure | over 10 | It needs a sort of each key's rows |
| A `RANGE` frame that reaches `FOLLOWING` times | 5.8 | The output would have to wait for a time instead of a number of rows |
| `first_value` and `last_value` over `ROWS` frames | 5.6 | No kernel |
| Moving deviations | 3.9 | Five rings of 24 rows for each key miss the cache. One interleaved ring was not tried |

## Memory

The storm's refusals were all `53000`, for a core's backlog; its results have no `53200`. The node's anonymous memory, with the caching allocator and the default limit of 2,048 MiB:

| Concurrent queries on s075 | Peak MiB | Outcome |
| --- | --: | --- |
| None | 49 | |
| The twelve shapes by key | 353 | All answered |
| Nine of the three that hold most | 589 | All answered |
| Six that partition all rows | 1,617 | All answered, in 42 s. 486 MiB remained 12 s later |

These stand in for three queries over three fragments; no node failed in this test.

## Splitting a scan among its copies

A third of the year takes 0.26 to 0.44 times the whole year's CPU time in the twelve shapes, and 0.33 in their sum. But the other copies have fragments of their own to scan. These are the most rows that a node would scan, by calculation from the 640 nodes' sizes and candidates:

| Division | Million rows |
| --- | --: |
| None | 60 |
| Each fragment in equal parts | 54 |
| Only fragments above 30 million rows, in equal parts | 63 |
| The best weights for all fragments together | 36 |

Equal parts gain a tenth. The best weights gain 40% of the CPU time, which is 0.1 to 0.4 s, and need a global assignment that changes with every fault. Each part must also return its partial groups: a count for each of 6,400 meters
is an estimated 25 kB or 0.1 s on a link, and the six exact sums of `corr` take 73 bytes a meter, or 1.9 s. Splitting does not shorten a queue either. It was not built; [delegation](delegation.md) addresses the queues.

## The targets of one node

Seed 54442, drawn after the last change, with a release build of `883b1d2a`. [Operator performance](../../docs/performance-operators.md) has the commands and the comparisons with the peers.

| Shape | CPU seconds: with writes and checked answers; without | Over the roofline | Aim |
| --- | --- | --- | --: |
| `reading_gaps` | 0.65; 0.45 | 5.8; 4.0 | 4 |
| `duplicate_readings` | under 0.35; 0.21 | under 3.9; 2.4 | 4 |
| `repeated_faults` | 0.57; 0.42 | 5.0; 3.7 | 4 |
| `median_load_per_meter` | 0.91; 0.59 | 3.0; 1.9 | 4 |
| `voltage_load_correlation` | 0.94; 0.95 | 1.7; 1.8 | 2 |
| `jumps_against_previous_week` | 1.07; 1.04 | 9.0; 8.8 | 4 |
| `mean_daily_peak_per_tariff` | under 0.51; 0.36 | under 5.1; 3.6 | 4 |
| `low_voltage_percentile_per_feeder` | 0.26; 0.18 | | |
| `switch_state_at_fault` | 0.43; 0.39 | | |
| `trips_after_faults` | 0.66; 0.64 | | |
| `spikes_above_moving_sum` | 0.85; 0.68 | 7.5; 6.0 | |
| `longest_open_switches` | 0.71; 0.52 | 6.3; 4.6 | |
| `load_profile_of_tariff` | 0.36 | 5.0 | |

Apart from the duplicates, alternating runs on s075 show **no gain** in these shapes over `58012e47`. What stands in the way of each miss:

| Miss | Profile |
| --- | --- |
| The join with the previous week, 1.0 s | Pairing 0.19, copying blocks from the page cache 0.12, splicing blocks into whole times 0.11, decoding 0.11, gathering the pairs' values 0.10. The pass for the shared keys is 0.18. The roofline is 0.12 |
| `lag`, 0.57 s | The swap that the roofline has takes 0.05, the search for ties 0.05 and decoding 0.04. No other function has over 0.03 |
| One meter's 3,000 rows, 0.021 s instead of 0.01 for twice as many | Of 16 ms for 2,300 rows: copying chunks that miss the cache 3.5, read-ahead requests 1.7, finding byte ranges 1.3, the clock of the disk timer 0.75, checksums 0.7. [Sorting by meter](key-histories.md) meets the target, and costs windows 9 times |
| Four idle cores: 2.3 to 2.9 times instead of 3.2 | The slices together take 1.2 to 1.5 times the CPU time of one thread. Each builds and outputs its own groups. The other cores of the machine were busy, and share the last-level cache |
| Ingest: 20% more CPU time until idle than `c8142634`, and 7% until the last statement | Of 4.0 s more in another pair of runs: the kernel 1.2, copies and allocation 1.0, summaries 0.7, merges and encoding 0.5, the rest 0.7 |
