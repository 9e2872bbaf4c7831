# The largest node's time for each row of a per-key query

## Problem

At full size, windows, percentiles and self-joins by key took 1.3 to 4.3 s, because the largest node spent 20 to 50 ns on each of its
60 million rows ([full-size-shuffle.md](../measurements/full-size-shuffle.md)). The rooflines are about 2 ns.
Two earlier rounds had gains on small tables that did not show at full size, so every figure here is from the full-size generator and its distributed plans.

## Result

CPU seconds of the largest of five nodes, for first runs with concurrent writes. The seed was drawn after the last change, and every answer was exact. The machine, an AMD EPYC, had a load average of
about 100, and the same binary varies by 20%.

```sh
full_grid.py define --bundle grid --nodes 5 --min-rows 1000000 --model-rows 5000 --seed 41207
run.py --bundle grid --data-dir nodes --scenario first --bind-all --only series load_profile_of_tariff voltage_histogram
```

| Shape | `c9a78dde` | Now, two runs | ns a row | Roofline |
| --- | --: | --: | --: | --: |
| `reading_gaps` | 1.47 | 0.62, 0.59 | 10 | 1.9 |
| `duplicate_readings` | 1.03 | 0.23, 0.34 | 5 | 1.5 |
| `median_load_per_meter` | 1.49 | 0.77, 0.87 | 14 | 5.1 |
| `low_voltage_percentile_per_feeder` | 0.19 | 0.21, 0.21 | 4 | 5.1 |
| `repeated_faults` | 0.69 | 0.54, 0.57 | 9 | 1.9 |
| `switch_state_at_fault`, two tables | 2.27 | 0.70, 0.66 | 6 | 1.9 |
| `trips_after_faults`, two tables | 1.22 | 0.68, 0.72 | 6 | 1.9 |
| `mean_daily_peak_per_tariff` | 0.89 | 0.48, 0.48 | 8 | 1.7 |
| `voltage_load_correlation` | 1.03 | 1.18, 0.95 | 18 | 9.1 |
| `jumps_against_previous_week` | 2.35 | 1.42, 1.16 | 22 | 2.0 |
| `spikes_above_moving_sum` | 1.78 | 0.82, 0.84 | 14 | 1.9 |
| `longest_open_switches` | 1.69 | 0.70, 0.76 | 12 | 1.9 |
| All twelve | 16.1 | 8.4, 8.2 | | |
| `load_profile_of_tariff` | 0.35 | 0.37, 0.33 | 6 | 1.2 |
| `voltage_histogram` | 0.18 | 0.19, 0.18 | 3 | 1.2 |

The aim was 0.5 s each. Three of the twelve meet it. At 21 a minute they take 24% of that core.
In `--scenario peak --duration 100` on the same nodes, nothing was refused, and the 35 per-key queries took 0.98 s in the median, 1.9 s at p90 and at most 3.5 s. The earlier commit was not run under that load.

## What this machine does with a table update

A C loop over 6,912 random indexes gave these times, in ns a row.

| Loop | One row at a time | With the indexes loaded ahead |
| --- | --: | --: |
| Read a 64-bit entry | 1.05 | 0.72; 0.47 for 32 bits, 0.36 for a byte. A vector gather of 32 bits takes 0.56 |
| Swap a 64-bit entry | 0.97 | 0.86 |
| Advance a ring's position | 2.61 | 1.03 |
| Subtract two columns, for comparison | 0.26 | |

The third row suggests that the host disables speculative store bypass, although the guest reports otherwise: the load of the next index waits for the address of the previous store. `extend_indexed` therefore loads eight
indexes first. The rooflines of the workload leave out reading and verifying a block, about 0.5 ns a row for each column, and assume one loop where the operators have ten or more.

## Each change's gain

Milliseconds in the profile of one query on seed 3. The first seven were built together, so these are their functions' samples, not separate runs.

| Change | Query | Before | After |
| --- | --- | --: | --: |
| A pipeline reuses its freed blocks | `spikes_above_moving_sum` | 193 | 9, and some inlined |
| A ring marks NULL with a reserved word, instead of a second ring | `reading_gaps` | 163 | 58, and two scans for that word |
| Filters run before the keys are restored | `reading_gaps` | 73 | Under 10 |
| A moving sum is the difference of two running totals, and a delay of one row is free | `spikes_above_moving_sum` | 620 | 321 |
| Scalar lookups instead of vector gathers, and a byte for each code of a filter | Any scan for the shared keys | 50 | 22 |
| A band join compares row numbers instead of times | `jumps_against_previous_week` | 449 | 210 |
| Single rows are dropped before grouping | `duplicate_readings`, whole query | 1,250 | 440 |
| Percentiles from 31 buckets in two passes | `median_load_per_meter`, whole query | 1,370 | 750 |
| An as-of join scans only the nearest rows | `switch_state_at_fault`, whole query | 1,500 | 500 |
| Summaries are merged a few days at a time | `mean_daily_peak_per_tariff`, whole query | 670 | 490 |
| Summaries answer the extremes of `coalesce(t, c)` and `t + c` | The ranges of shared keys, first run | 377 | 19 |
| Halos are found within each key's first and last time | `reading_gaps`, between the ranges and the window | 225 | 36 |
| Conditions on a `lead`'s input mark the delayed time, and unread columns are not delayed | `longest_open_switches`, the delays | 140 | 55 |

The halos' stage is what a neighbour waited for before its own pass. It still waits, but for about 55 ms instead of 600.

## What failed, and wrong guesses

- **Bursts.** `corr` has three passes whose states together exceed the cache. Giving each pass 65,536 rows at once changed nothing (262 against 250 ms), and its copies cost 49 ms. It was removed.
- **Loading indexes ahead in the aggregates on codes** gained nothing measurable for `corr` or the two history shapes. Their stores do not depend on a loaded state.
- **Shifting a register of eight totals** takes 1.8 ns in C, against 3 for a ring's three passes. In the engine it took 4.0 against 4.4, because the columns of a batch evict the registers.
- **One pass that diverts the shared keys** was not built. Its rows would have to outlive a stage, and the halos would still be searched among a million rows.
- **Skipping by day** cannot find halos: 200 keys that moved on different days cover two thirds of the year. The exact first and last time of each key do.
- **Caching the shared keys' rows** was rejected without a measurement. Writes keep changing that set of keys.

## What stands in the way

The profiles are flat. In `jumps_against_previous_week` no function has a tenth, and the functions under 5 ms have a fifth together. Each of its two scans reads, verifies, translates and copies every row, which takes
about 3.5 ns, and a week's overlap of 200 keys touches nearly every block, so its pass for the shared keys remains. Further gains need fewer rows on that core, by dividing a scan among a fragment's copies, or
code that is generated for a whole pipeline.

Two common forms are still far slower, because each result is a boxed value. A moving average takes about 70 ns a row for doubles, and 140 ns for decimals with its comparison. A `RANGE` frame takes 45 ns.

## The other targets of one node

`compare.py --seed 60413`, on the same loaded machine, before the change to halos.

| | Measured | Target |
| --- | --- | --- |
| Bulk load over the faster peer: geometric mean of the 28, and of the 14 later statements | 0.11, 0.11 | 0.4 |
| Above 1.5 | `meter_history` 1.56, `meter_profile` 2.53 | None |
| Formerly above 1.5 | `float_correlation` 1.39, `three_meter_registers` 1.24, `percentile_by_meter` 0.23 | |
| One meter's history | 0.031 s | 0.01 s |
| Wall time on two cores, of five aggregates | 0.9, 1.6, 1.6, 1.6 and 2.1 times faster | |
| On four cores, of which one was shared with compilers | 1.3, 1.9, 2.1, 2.1 and 2.4; the busiest thread 1.6 to 3.6 | 3.2 |
| Ingest, in CPU time until idle (`--seed 77120 --day-count 8 aged`, both at once) | 35.1 s against 28.6 s for `c8142634`: 23% more | 10% |

A `lag` took 0.43 s on one core and 0.56 s on four, with three times the CPU time, because each slice reads all rows. It is no longer sliced.
