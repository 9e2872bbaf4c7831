# Runs on 640 and 1,000 machines

## Problem

One machine cannot hold the reference deployment, and its shared cores hide which node sets the
wait. So the mix ran on one-core virtual machines: 12 as a rehearsal and 640 on `ac4d633`, then 1,000
on `e80722c`, and later both sizes again. `journal/measurements/past-runs.md` has the set-up and the tables of the
later pair. All four runs differ in seed and commit, so their differences suggest the gain of a change
and do not isolate it.

## What the first 640-node run found

| Finding | Change | 640 nodes, before | 1,000 nodes, after |
| --- | --- | --- | --- |
| The first `repair_cost_per_region` was slow, though its filter keeps 1.5% of the work orders | Price a lookup by all the rows that it fetches | 27.4 s | 2.0 s |
| The cost of that change, on the same shape's later queries (median at peak) | | 0.25 s | 0.61 s |
| Failover of the largest fragment missed 5 s | Keep the partials of large replicas warm | 6.98 s | 3.60 s |
| `daily_load_per_substation` moved twice its stated bytes (median at peak) | Keep one-sided widespread keys off the tree | 1.31 s | 0.97 s |

`journal/design/lookup-failover.md` follows up a query of 7.96 s after the registry's home stopped, and
`journal/design/byte-dominated-queries.md` the shapes that missed the bound on rounds.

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

The first pair's misses on crashes and on writes did not recur. `journal/design/lookup-failover.md` has the
cause of the 7.96 s, a cut that was priced as infinite after a failover. `journal/design/job-protocol.md` has
that of the missing refusal, a size guard that could not fire, and the probable cause of the 6.98 s, a
replica without cached partials. In the second pair no node process exited, and none of the 640 and 999
logs that we collected had a warning.

## First runs on ten machines

Ten 8-core machines with 64 nodes each cost an eighth of 640 machines, and can be seeded again in two minutes. They
suffice for single queries. They do not for 1,500 queries a minute: `d0c88f3` refused 119 of 500 there.

Each cell is `d0c88f3`, then `167cbc1`, on the same machines. These are single runs, not alternated; the older commit waited
for 20 s without background work and the newer for 40 s.

| First runs | Seed 805377 | 342550 | 826418 |
| --- | --- | --- | --- |
| p50 where the reference time is under 1 s | 0.43, 0.37 s | 0.59, 0.44 s | 1.02, 0.72 s |
| p90 of the same | 1.85, 0.98 s | 4.45, 1.84 s | 4.05, 3.67 s |
| Above 3x the reference time, of 50 | 14, 4 | 18, 8 | 29, 21 |
| Refused or timed out | 2, 1 | 3, 2 | 3, 0 |
| Wrong | 0, 0 | 0, 0 | 0, 1 |

| Reference mix | `d0c88f3` | `167cbc1` |
| --- | --- | --- |
| First runs: p50, second slowest, slowest | 0.48, 2.18, 3.76 s | 0.29, 1.19, 4.03 s |
| 30 at once | 2.01 s | 2.27 s |
| Peak: p50, p99 | 0.36, 1.51 s | 0.34, 1.45 s |
| `load_per_region` at peak | 0.69 s | 0.47 s |
| Writes at peak: p99 | 263 ms | 382 ms |
| Ten times the peak on 64 nodes of one machine: refused, p50 | 0, 0.37 s | 41, 0.77 s |

- **The last two rows are regressions.** Both set-ups are short of CPU time; [peak-latency.md](../design/peak-latency.md) has the causes.
- **The wrong answer** came from a union below an anti join, grouped by a nullable key. Only the `UNION ALL` form of
  the query had it, and a six-node reproduction needed 120,000 rows before the planner chose the faulty strategy.
- **A cold lookup was overpriced twice.** `load_per_meter_model` took 12 s on two intermediate commits, by a shuffle of the
  whole registry, until its keys were priced by their size in the holder index.
- **The bottleneck has moved from waiting to rounds.** A first run now costs about as much as a later one, and both take 1.5
  times the reference time or more. On seed 9313 and an intermediate commit, the bytes of `ToHolders` were overestimated
  up to 200 times, and the slow plans gathered 20,000 to 80,000 rows on one node instead. We suspect that the first causes the second.

## Fresh seeds on `65c9943`

Each cell is `d0c88f3`, then `65c9943`, on the same ten machines. These are single runs, not alternated.

| First runs | Seed 897366 | 123610 |
| --- | --- | --- |
| p50 where the reference time is under 1 s | 0.56, 0.50 s | 1.10, 0.55 s |
| p90 of the same | 4.90, 1.51 s | 6.88, 1.98 s |
| Median over the reference time | 1.80, 1.58 | 3.74, 1.52 |
| Above 3x the reference time, of 50 | 19, 5 | 29, 9 |
| Refused or timed out | 3, 1 | 7, 1 |
| Most attempts | 7, 2 | 3, 2 |
| Background work | 36, 63 s | 9, 20 s |

The planner predicts both remaining timeouts, at 16 and 13 s, so a strategy is missing. In query 3 of seed 123610, an anti join with a band, it moves
4.7 million preserved rows to their keys' main holders. The reference moves 374,000 rows of the other side to every holder.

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

## Open after the second pair

- The steady median on 1,000 nodes is 0.526 s, against 0.5 s. The cause was not diagnosed. On 640 nodes
  most latencies are either 0.2 to 0.35 s or, for joins on `meter_id` while writes add meters, 0.5 s
  and more. The median of 45 queries can fall in either group, and that of 1,000 queries at peak was
  0.33 s. Faster joins would probably meet the target for any sample.
- Those joins take 4.8 times their floor at peak, the largest gap for the common query.
  `journal/design/holder-index.md` has the options.
- `repair_cost_per_region` takes 1.83 and 2.48 times its bound on 640 nodes, against 1.5. Its bytes and
  hops cost about the same, and it pays their sum (`journal/design/byte-dominated-queries.md`).
- Two targets are unverified on 1,000 nodes: the refusal within 2 s, which is only known to have come
  before the driver's timeout of 15 s, and the rounds where bytes dominate. The shape that took 4.9
  times its bound is unknown, and is a miss if bytes set that bound.
