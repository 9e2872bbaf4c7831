# Percentiles by rounds of counts

## Problem

`faf4dea` computed a percentile from a histogram of all distinct values. For doubles that is every row: 17 MB
and 27 s for four nodes of 2 million rows. On one node it was refused at 60 million rows.

## Options

| Option | Outcome |
| --- | --- |
| A selection protocol in the executor that iterates until few values remain | Not built. It needs its own messages, retries and cost model. |
| A quantile sketch, and then the values within its error | Not built. It needs a new aggregate state and its encoding. |
| Ordinary aggregates by bucket, in a number of rounds that statistics choose | Chosen. It needs one scalar function, and the planner compares its cost with the histogram's. |

The last step clamps every value to the range that was found, and runs the old histogram plan. So skew or wrong
statistics cost only bytes. Each round takes the least and greatest value of its buckets as the next range,
so an outlier wastes one round and not all.

## Measurements

Single runs at a load average of 35 to 50 on 8 cores. Links have 2 Mbit/s and 5 ms.

| Query | Histogram | Narrowing |
| --- | --- | --- |
| Median of 8 million doubles on a ring of four nodes | 17 MB, 27 s (an earlier run on similar data) | 20 kB, 23 rounds, 1.3 s |
| Three fractions | | 29 kB, 24 rounds |
| Eight groups | | 84 kB, 31 rounds |
| 99th percentile of 6 million doubles on one node, CPU | 590 ms, with partitioned operators | 120 ms |

We had meant it only for links. It also wins on one node, because three scans cost less than grouping and
sorting every value.

## Limits

Text has no buckets and still uses the histogram. The number of rounds is fixed when the query is planned.
Values that span many orders of magnitude leave a large last histogram.
