# A row sample as the statistics

## Problem

Estimates assumed independent, uniform columns, apart from one majority value, and knew the sizes of
only eight nodes. Every pattern counted as 10% of the rows. Statistics must reach 640 nodes over 2 Mbit/s
links while the first query waits.

## Options

| Option | Outcome |
| --- | --- |
| Histograms and frequent values for each column | Not built. They say nothing about correlation or patterns, and each needs its own merge. |
| Evaluate each query's filters on the homes | Not built. It adds a round trip to every query. |
| A sample by key hash, for the overlap of two tables' keys | Not built. It needs a scan of each key column, where the other statistics read only footers. |
| One uniform sample of up to 1,024 rows | Chosen. It costs a second round trip and about 24 kB on each link of a tree. |

The row counts go round first, so each home sends only its share of the sample. Merging full samples
at each hop would save that round trip, but send 24 kB over every hop in turn.

On a modelled table of a million rows (`estimates.rs` in the planner's tests), the estimates are within
15% of these sizes. The last column follows from the formulas without a sample.

| Query | Rows | Assuming independence |
| --- | --- | --- |
| Equalities on two equal columns | 100,000 | 10,000 |
| An inequality between them | 1,000,000 | 333,333 |
| Distinct keys in 5% of the days, if keys follow time | 500 | about 9,900 |

The sample's effect on latency was not measured by itself.

## The printed bound

`EXPLAIN` took the chosen plan's estimated bytes as a bound. It exceeded the measured rounds for 10 of 47
generated queries. Any bound on bytes depends on the plan and on caches, so the bound is now only the round
trip to the farthest scanned node. It held for all 447 answered first runs.

## What remains

80% of predicted times are within 3x. The worst underestimates are network time, such as 0.05 s
predicted for 1,517 measured rounds, so other CPU constants would not repair them.

## Replaced

The [sizing pass](sizing-pass.md) has replaced the sample.
