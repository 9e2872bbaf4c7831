# Value distributions and message sizes

## Problem

Range filters were estimated from a column's least and greatest value. On 640 nodes, a few written rows with a far larger price
made three queries of seed 805377 estimate 500 times too few rows. Their plans then seemed too cheap for a
[sizing pass](sizing-pass.md): one went from 0.59 s to 3.9 s. Where the pass did run, it took 0.2 to 0.3 s, and most of what it
corrected was the frequency of one value.

## Options

| Option | Assessment |
| --- | --- |
| Run the sizing pass for every join | Not built. Each corrected plan costs a round trip, which is half of the target for a first run. |
| A sample of rows | [Removed before](statistics-sample.md), because it copied rows to every node. |
| A sample of 32 values of each column | Not built. Each merge up the tree would add noise to the gaps, from which narrow ranges are estimated. |
| **24 buckets that merge by interpolation, and the hashes of eight frequent values** | Chosen. They take about 160 bytes for each column. |

Two faults of the first version:

- An outlier stretches the last bucket, so the largest 4% of the ordinary values seemed absent. An end bucket now counts as
  at most four times as wide as the next one.
- Each merge rounded a frequent value's buckets down. After 640 merges, a value with 80% of the rows had 71%. Its buckets are
  now rounded to the nearest.

Correlated columns, patterns and expressions still need the sizing pass.

## Message sizes

| Estimate | Fault | Now |
| --- | --- | --- |
| Bytes of an integer | At least its stored size, which in segments of 55 rows is mostly headers | The bits of its range without outliers |
| A sorted message | At least a fifth of its unsorted size. 35,543 consecutive keys were priced at 64 kB and take 0.3 kB, so the planner avoided broadcasting dense key sets. | The entropy of its gaps |
| A streamed `Reduce` | Priced as one sorted message, although relays forward each sender's chunks | The sum of the senders' messages |

With these changes and [detours](detours.md), but no histogram, query 16 of seed 805377 went from 62 to 35 rounds. Query 43 got worse,
from 97 to 189: it gathered a key set that is dense only after its last merge. A merging `Reduce` is therefore priced by the
sparser sets on each link of its root.
