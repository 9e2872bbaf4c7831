# Exact sums in machine words

## Problem

Each sum was a pass of its own, with a checked 128-bit addition for each row, and a product was two such passes. `corr` took ten
passes and a count. A quotient of decimals became a `Value`, and was added in arbitrary precision.

Figures are nanoseconds of CPU time a row, from single runs on 20 million rows and one core of an AMD EPYC (Zen 4). The machine's
load average was 100 to 200, and one case varied by up to 50%. The tables are those of `benchmarks/scan/first_runs`.

## Decision

All counts and sums of a group are 64-bit words of one table row. A double, a product of doubles or a quotient is split into limbs
of 44 bits, and each limb is summed in its own word. The table bounds each word's growth by chunk, so no addition is checked.

| Statement | Before | Words | Vectorized limbs, and later steps |
| --- | --: | --: | --: |
| Two averages of doubles by meter | 24.7 | 21.2 | 11.5 |
| `stddev_samp` by meter | 31.4 | 20.6 | 9.1 |
| `corr` by meter | 73.6 | 49.5 | 20 |
| `sum(kwh / ct_ratio)` | 84 | 57 | 14 |
| `avg(kwh / register_kwh)` | 79 | 58 | 11 |
| A filter on a quotient | 61 | 31 | 9.4 |
| `avg` by meter and hour, four rows a group | 133 | 101 | 30 |
| `stddev_samp` by meter and hour | 330 | 222 | 94 |

The later steps were measured together, except for the last row's. There a statistic is first computed in two doubles with an
error bound, and in arbitrary precision only if the bound does not decide the rounding.

## Options for adding a row's words

| Loop alone | 4 words | 8 words | 16 words |
| --- | --: | --: | --: |
| Addends by column, vectorized by the compiler, which uses gathers | 3.6 | 7.1 | 13.7 |
| Scalar additions | 2.1 | 4.9 | 10.6 |
| Addends transposed, and one vector addition a row | 1.8 | 7.7 | |

The compiler transposes eight columns badly, so a pass adds four words. Sixteen words then take 7.9 for 2,500 groups and 8.8 for
10,000. With the table and the addends aligned to cache lines they take 6.0 and 5.3. In alternating runs on two nodes, that
alone took `corr` from 17.9–24.6 to 16.3–17.1, against a roofline of 9.1.

## Options for division

| Loop alone | ns |
| --- | --: |
| Estimates in doubles, with bounds checks that prevent vectorization | 23 |
| The same with a table of powers of ten, which also prevents it | 16 |
| The same with a call of `pow` | 80 |
| Vectorized, with AVX-512 | 3.95 |
| Vectorized, with AVX2 | 8.2 |
| The roofline: a plain 128-bit division at one scale | 3.3 |

## Statements written after the tuning

Seven new statements on 31 million readings took 0.005, 0.17, 0.22, 0.41, 0.45, 0.47 and 2.5 times the CPU time of the faster of
DuckDB and ClickHouse. Stored summaries answer the first. The last is `max(register_kwh / (kwh + 1))` by meter, which made and
compared a `Value` for each row. An extremum now estimates each quotient in a double, and divides exactly only in the rows that come
within 10^-12 of their group's best estimate. That took it from 1.39 s to 0.57 s, or 1.02 times ClickHouse's division of doubles.

## What failed

- Hashing and probing in one loop was no faster than in two (3 ns), and took 11 ns when each probe waited for a store.
- Vector gathers for dictionary codes took 0.6 to 0.7, and unchecked scalar loads 0.44.
- Cached partial aggregates by segment took 35% of `corr`, because each group's words were converted for each segment. A segment
  now needs 256 rows for each sum of doubles. The cost is that a repeated statement by meter scans again.
- The planner writes `count(x)` as a count with a filter. That first made a separate pass for each average, so a filter that most
  rows pass now masks the addends and does not copy the rows.

## What remains

A sum over a join of five tables with a filter on a second column takes 10.2 (17.7 before), against a roofline of 1.2. Its partial
aggregates are grouped by the meter and the filtered column, so that other literals can use them. The time goes to that pair of
keys, to gathers through dictionaries, and to copying from mapped files. One dense code for both keys was not tried.
