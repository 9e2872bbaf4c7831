# Stored summaries

## Problem

A first rollup read every row: 0.57 s for a sum by region over 60 million readings, against 0.009 s with cached partials. That cache is in
memory, and is keyed by the exact list of aggregates, so a restart or a new question missed it.

## Decision

Each large segment has a derived file with its aggregates by time, and by key and day. The groups are stored as a segment, so the
ordinary scan reads them, with zone maps and join filters. A query's expressions are rewritten over their columns.

- **A derived file, not a part of the segment.** Old segments gain it without a rewrite, no link carries it, and its loss costs time only.
- **Periods are ranges of rows,** because segments are sorted. A period that a time bound cuts, that has a deleted row, or that has too few
  rows a key is simply scanned. So late rows need no groups of their own, and no deleted value is ever subtracted.
- **Short periods instead of sums by block.** A block is not aligned with hours, and a period of 15 minutes is.
- **Sums of doubles are integers of 52 bits with an exponent.** Each is exactly a double, so the ordinary exact accumulator adds them.

## Measurements

CPU seconds of first runs on one core of a busy machine, by `benchmarks/scan/first_runs/compare.py aged`. The release wrote the table, and the new
binary opened it. The last column also has the sorted segments and the faster accumulators.

| Statement | Release | Now |
| --- | --: | --: |
| `total` | 0.31 | 0.005 |
| `by_region` | 0.83 | 0.020 |
| `by_hour` | 1.02 | 0.012 |
| `by_region_and_day` | 1.70 | 0.144 |
| `meters_by_day` | 1.34 | 0.082 |
| `float_averages` | 2.42 | 0.104 |
| `float_deviation` | 2.42 | 0.54 |

A bulk load is sorted in the release too, so it shows the summaries by themselves: `total` went from 0.20 to 0.003, `by_region` from 0.57 to 0.015, and
`by_region_and_day` from 0.89 to 0.073.

## Wrong guesses and costs

- A summary by key and day has a fiftieth of the rows, not a hundredth, because segments do not end at midnight. On the aged table, it seems to reach its budget of a tenth of the
  segment before the sums of squares of doubles fit, because `float_deviation` takes 0.54 s there and 0.16 s after a bulk load. Cutting bulk loads at days would halve the groups.
- Packing values of 33 to 56 bits saved as much on these readings as the summaries take: 972 MB against 971. A table without such a column grows by up to a tenth.
- The first version answered no average: the binder writes `count(x)` as a filtered count of rows. Tests that only compare answers did not notice, so one now damages the rows.
- The planner puts a semijoin below an aggregate, which hid the scan. The join is now applied to the rollup's groups.
- At full size, rollups by meter mostly also filter on a quality flag, which no rollup had together with the meter. One now does, over the whole segment.
- Days are those of UTC. Local days of a `TIMESTAMPTZ` column, by key, are scanned.

[large-node-summaries.md](large-node-summaries.md) changes the rollups, their budget and the treatment of deleted rows.

## Replica warming is removed

A replica evaluated each new query shape once, which doubled that shape's CPU time. Every copy now has the summaries. A shape that they do not answer
costs one first run after a failover, as it does after a restart. That failover was not measured.
