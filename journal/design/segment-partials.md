# Reusing partial aggregates of segments

## Problem

At 300 queries a minute, the node with 60 million rows has 0.2 s of CPU for each. DuckDB needed 0.5 to
2.3 s to join and group those rows on one core, and our first uncached scan 0.2 to 0.7 s. Queries repeat
their shape but not their literals, so a cache of results would never hit.

## Options

1. **Scan faster and cache nothing.** Measured as "first time" below. It is not enough alone.
2. **Cache a segment's partial under the query's whole filter.** Not built: a new time literal changes
   every key.
3. **Remove the literals from the key, segment by segment.** Chosen. A time range that covers a segment's
   zone map disappears from its filter. Conjuncts on the group keys are applied to the cached groups. A
   column with few values, such as a status, is added to the keys so that its conjunct can be applied
   later too. Only the two boundary segments and the rows in memory are scanned.

Median CPU milliseconds for 60 million rows and 5,000 meters, from `benchmarks/scan/compare_duckdb.py` at
commit d4f4e69, before the kernels were tuned. The first time is one sample. The machine was shared, with a
load average of 42 on 8 cores.

| Query | DuckDB | First time (option 1, and filling the cache) | New literals (option 3) |
| --- | --- | --- | --- |
| Dense key, decimal | 497 | 211 | 15 |
| Sparse key, double | 787 | 439 | 21 |
| Text key, double | 1,627 | 668 | 24 |
| By key and week | 1,334 | 651 | 60 |
| With a new threshold on the measure | 645 | 359 | 360 |

The last row is the limit of the design. The measure has 16,000 values, so it cannot become a key, and
each new threshold scans again.

## What it took to stay exact

- The key has the segment's content hash and its delete markers, so nothing is ever invalidated. A delete
  recomputes one segment.
- A deferred conjunct lets the aggregate see rows that the query excludes: `sum(100 / k) ... WHERE k > 0`
  divides by zero in the partial. A data exception therefore marks the partial unusable, and the segment
  is scanned with the real filter.
- `1.0` and `1.00` are one group, but `k::text = '1.0'` tells them apart. On such types only plain
  comparisons are deferred.
- A partial `BIGINT` sum is kept as a numeric, because only the total may be range-checked.

## Memory

A fixed capacity would let 640 small nodes on one machine each fill it with partials that are used once.
So the capacity grows with the largest fragment, by 8 bytes a row, and boundary segments are never cached.
A partial with under 8 rows a group is abandoned as soon as it reaches that size.

## A wrong assumption

We assumed that a large scan always ends in an aggregate, so the distributed interpreter computed each
child of a join separately. For a grouping by meter and hour the planner rightly skips the early aggregate,
and the scan was materialized whole. That shape took 0.4 to 1.6 s on a node with 60 million rows, and on
one with 30 million, page faults and copying led the profile. The interpreter now runs all local operators
above an exchange as one pipeline, with runtime filters. Only local aggregates still start early, to overlap
the network. Together with the faster key lookup of the same commit, that took six such queries on the
30-million-row node from 20-104 ms of CPU to 14-46 ms (one run each, not alternated).

## Not built

A replica does not keep its home's partials warm. That would triple the CPU of each first-time query, to
save one scan for each shape after a failover.

Fragments of over 8 million rows were later made an exception; see job-protocol.md.
That exception was removed again; see stored-summaries.md.
