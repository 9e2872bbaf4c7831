# Runs on 640 and 1,000 machines

## Problem

One machine cannot hold the reference deployment, and its shared cores hide which node sets the
wait. So the mix ran on one-core virtual machines: 12 as a rehearsal and 640 on `ac4d633`, then 1,000
on `e80722c`, and later both sizes again. `docs/performance.md` has the set-up and the tables of the
later pair. All four runs differ in seed and commit, so their differences suggest the gain of a change
and do not isolate it.

## What the first 640-node run found

| Finding | Change | 640 nodes, before | 1,000 nodes, after |
| --- | --- | --- | --- |
| The first `repair_cost_per_region` was slow, though its filter keeps 1.5% of the work orders | Price a lookup by all the rows that it fetches | 27.4 s | 2.0 s |
| The cost of that change, on the same shape's later queries (median at peak) | | 0.25 s | 0.61 s |
| Failover of the largest fragment missed 5 s | Keep the partials of large replicas warm | 6.98 s | 3.60 s |
| `daily_load_per_substation` moved twice its stated bytes (median at peak) | Keep one-sided widespread keys off the tree | 1.31 s | 0.97 s |

`journal/lookup-failover.md` follows up a query of 7.96 s after the registry's home stopped, and
`journal/byte-dominated-queries.md` the shapes that missed the bound on rounds.

## The second pair of runs

Their seeds were drawn at random, so no change was tuned on them. The first pair left each stopped
node stopped. The second resumed it after 17 s, so that one node was down at a time, as the target
states; that makes its later crashes easier than the first pair's. A figure in bold misses its target.

| Figure | 640, first | 640, second | 1,000, first | 1,000, second |
| --- | --- | --- | --- | --- |
| Commit, seed | `ac4d633`, 7 | `c852bea`, 20603 | `e80722c`, 8 | `002254a`, 21986 |
| Steady: p50, maximum | 0.30, 1.39 s | 0.34, 1.10 s | not run | **0.53**, 1.60 s |
| Slowest query of each burst | 2.64 s | 1.58, 1.18, 1.19 s | not run | 1.87, 1.24, 1.61 s |
| Peak: p50, p99 | 0.32, 1.63 s | 0.32, 1.11 s | 0.37, 1.83 s | 0.33, 1.51 s |
| Writes at peak: p99 | 223 ms | 216 ms | 237 ms | 220 ms |
| A hub stops | 3.39 s | 1.63 s | 4.74 s | at most 2.49 s |
| The largest fragment's home stops | **6.98 s** | 1.89 s | 3.60 s | at most 2.49 s |
| The registry's home stops | 4.87 s | 2.33 s | **7.96 s** | at most 2.49 s |
| Slowest first query of a shape | 27.4 s | 3.76 s | 9.1 s | 5.42 s |
| Unaffordable query | not run | refused in 0.37 s | **no reply in 10 s** | refused; time lost |
| Writes beside it: p99 | not run | 220 ms | **291 ms** | 222 ms |
| Rounds over the bound: median | 1.23 | 1.18, 1.19 | not run | 1.30, 1.30 |
| The same: maximum | 4.30 | 3.16, 3.06 | not run | 4.94, 4.91 |
| The same: maximum where bytes dominate | **3.53** | **2.48**, **1.83** | not run | lost |
| `load_per_region` at peak: median | 0.81 s | 0.61 s | | lost |

The first pair's misses on crashes and on writes did not recur. `journal/lookup-failover.md` has the
cause of the 7.96 s, a cut that was priced as infinite after a failover. `journal/job-protocol.md` has
that of the missing refusal, a size guard that could not fire, and the probable cause of the 6.98 s, a
replica without cached partials. In the second pair no node process exited, and none of the 640 and 999
logs that we collected had a warning.

## Mistakes in the measurement

- The `rounds` scenario first ran `EXPLAIN ANALYZE` right after the same query. The repeat found its
  lookup slices in place, so `orders_on_faulted_sections` showed 30 rounds for a 1.4 s query, and we
  blamed the CPU. With new literals the median ratio to the bound was 1.23 instead of 1.18, and the
  maximum 4.30 instead of 3.90. The analysis now runs first.
- The first unaffordable query counted 54 million distinct keys, on the assumption that they must
  all cross the client's link. The planner found a shuffle over 24 nodes that it predicted at 14 s,
  so it refused nothing, and the driver timed out at 15 s. The query now reads all readings.
- After the second 1,000-node run, copying the driver's files failed, and we released the machines
  without checking the copy. The summary lines that it had printed are the only source of its
  latencies. Check the copy first.

## Open

- The steady median on 1,000 nodes is 0.526 s, against 0.5 s. The cause was not diagnosed. On 640 nodes
  most latencies are either 0.2 to 0.35 s or, for joins on `meter_id` while writes add meters, 0.5 s
  and more. The median of 45 queries can fall in either group, and that of 1,000 queries at peak was
  0.33 s. Faster joins would probably meet the target for any sample.
- Those joins take 4.8 times their floor at peak, the largest gap for the common query.
  `journal/holder-index.md` has the options.
- `repair_cost_per_region` takes 1.83 and 2.48 times its bound on 640 nodes, against 1.5. Its bytes and
  hops cost about the same, and it pays their sum (`journal/byte-dominated-queries.md`).
- Two targets are unverified on 1,000 nodes: the refusal within 2 s, which is only known to have come
  before the driver's timeout of 15 s, and the rounds where bytes dominate. The shape that took 4.9
  times its bound is unknown, and is a miss if bytes set that bound.
