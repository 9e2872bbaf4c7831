# Latency of the reference mix at peak

## Problem

On 640 nodes, the peak had a p99 of 1.45 s against a target of 0.75 s, and its writes 382 ms against 263 ms on `d0c88f3`. One
first run took 4 s.

Unless noted, the figures are single runs on ten 8-core machines with 64 nodes each, with links of 2 Mbit/s and 5 ms and at least
2 million readings a node. Every answer was checked. Runs of one build differ by up to a quarter.

## Writes

A write waits for a fence, which lasts a round trip over all nodes. The machines were only 27% busy, but a query starts the scans of
64 nodes at once, and the thread that forwards the pins then waited for a time slice at each hop.

| Build and scheduling of the network thread | Write p99 | Query p50 |
| --- | --- | --- |
| `d0c88f3` | 265 ms | 0.36 s |
| `5ea1b92` | 414, 328 ms | 0.35, 0.32 s |
| The same without sizing passes | 343 ms | 0.32 s |
| The same with a time slice of 0.3 ms | 310 ms | 0.31 s |
| That slice and a nice value of -10 (chosen) | 247 ms | 0.31 s |

The first guess, that sizing passes caused the regression, was wrong. Lowering the priority of computations would need no privilege,
but other processes could then starve them; it was not built.

## Lookups

| Query | Change | Before | After |
| --- | --- | --- | --- |
| `debt_per_meter_model`, first run | One node may look up its keys, in up to eight requests that overlap their responses | 1.32 s | 0.58, 0.55 s (another seed) |
| `load_per_meter_model`, first run | A replica with the announced version serves the nodes behind it | 3.63 s | 1.59 s |

The first query sent 57,000 keys with their sums, 182 kB over a bridge. The sums are incompressible, so they now stay, and the other
table's values come back by position while keys are still leaving.

- Pricing that lookup as a setup, like the slices of fragments, hid its bytes from `EXPLAIN` and from the sizing pass, and displaced
  the join in both directions. It is now an ordinary transfer, and the cache is a bonus that the planner ignores.
- `byte-dominated-queries.md` rejected reads from a replica, because they wait 0.5 s after a write. A lookup need not wait: the home
  pins, and the replica only compares the digest of its rows with the home's.
