# The targets of the exchanges, on new seeds

The code is that of [transfers that share links](../design/concurrent-transfers.md), and every seed was drawn after its last change. Each figure is one run. No answer was wrong, and no query was refused or timed out.
The machine was busy, which does not affect the simulation's rounds.

| Work | Target | Measured | Command |
| --- | --- | --- | --- |
| Generated first runs on 64 nodes: median, p99 | 1.1, 2 | **1.26, 3.55** | `cutwise-experiments trips BUNDLE /`, seeds 498165, 970647, 289274 and 341735 |
| On 640 nodes | 1.1, 2 | **1.15, 2.57**; the worst is 7.70 | The same, seeds 872628, 491301 and 175571 |
| Joins and groups without locality on 640 nodes | 200 rounds | 121 to 127; a band with a key 179 | `shuffles 255177 640 mesh 5000` |
| A path of eight pinned tables, over its bound | 2 | **2.6, 4.0 and 5.0** on 64 nodes, **2.8** on 640 | `shuffles SEED 64 mesh 10 pinned_path`, seeds 608193, 222310 and 928966; the command above |
| Fourteen hard queries over their rewrites or bounds, on 32 processes | 1.5, and none above 3 | 0.80, or 1.14 without two marginals at 0.1; at most 2.2 | A script outside this repository, with fixed data, on commit `86bbf59e` |
| Peaks by circuit: bytes over the necessary ones | 3 | 0.9 | The same |
| Planning before the first attempt, on 32 processes | 50 ms, or a tenth of the query | 3 ms in the median; **67 and 169 ms** for 2 of 40 | `EXPLAIN ANALYZE` of seed 764663, in wall time at a load average of 87 |
| The slowest query during a topology change on 4,000 nodes | 1 s | 0.57 and 0.22 s | `topology 353185 4000` |
| A join at ten a second on 4,000 nodes: p50, p99 | 0.3 s | 207 and 216 ms | `load 353185 4000 2000000 joins` |

Before the changes, seed 1 gave 0.82 and 0.46 s for the topology changes. So nothing had to be fixed for 4,000 nodes. Those simulations take 12 minutes of CPU time and up to 16 GiB.

A reference time includes DuckDB's CPU time, which the busy machine raised and the simulation lacks. Over the reference's network time alone, the figures are 1.31 and 3.57 on 64 nodes, and 1.27 and 2.70 on 640.

**The seeds differ more than the builds do.** The table below has the same queries before and after, as geometric means over the reference. The gains are in a few queries.

| Seed | Nodes | Before | After |
| --- | --: | --: | --: |
| 970647 | 64 | 1.225 | 1.244 |
| 341735 | 64 | 1.346 | 1.341 |
| 77311, used for tuning, and without the hubs | 640 | 1.339 | 1.305 |

## One query became slower

The band join with a key of 200 values took 133 rounds on seed 9041, and takes 179 on the new seed. A later run of seed 9041 took 186. The planner now spreads its keys over the waves and prices no stall, so it predicts 125 rounds and prefers that to ranges of time.
But 200 keys use only 200 of the 640 balanced trees, and the busiest link has 154 kB instead of about 80 kB. Charging a spread shuffle half of its stall should restore the ranges. That was not tried.

## What stands in the way

| Miss | Trace and bound |
| --- | --- |
| The median | The reference takes 5 ms for a hop. The simulation takes 7.5 to 8.3 ms on the way down, because it stores each piece of the plan and rounds up to a millisecond, and at least 6 ms on the way up. So a query of one round trip has a ratio of about 1.3 |
| Shuffles of a few hundred kB on 64 nodes (970647 q10, q14, q20) | 125 to 149 rounds for 19 to 28 hops, with messages of 3 kB. The planner predicted 70 to 95% of those queries' times. A cut of three links divides that mesh, and the reference sends only the keys that match |
| A failed prefix join (175571 q4, 341735 q4) | It takes 60 of 164 rounds, and 29 of 55. The first then broadcasts keys that the reference knows to be local |
| A gather from all nodes to a pinned table (491301 q27, 175571 q29) | 94 and 53 rounds, for an estimated 54 and 76 kB over 21 and 16 hops. Each hop stores a chunk |
| A path of eight | [Its counts move in sequence](../design/concurrent-transfers.md#the-first-transfers-of-a-plan), whereas the bound has one message |

The [earlier entry](../design/first-run-tail.md#what-stands-in-the-way) guessed wrongly about two misses. In 997422 q7, the history's key has no locality: a value has 180 holders. That mesh is two meshes joined by three links, and a
quarter of 10.5 MB must cross them in each direction, which takes 700 of the 980 rounds. The reference counts only the keys. The same cut explains why q0 and q15 were not shuffled to all nodes. That price was right.

## Recent windows at full size

These are the critical paths of the 23 first runs of [run E](full-size-groups.md), whose median was 229 ms for a target of 200 ms. Nothing was changed for them.

| Part | Typical time |
| --- | --- |
| Planning, until the job starts | 5 ms, and at most 29 ms |
| About 12 hops down | 110 ms. A hop takes 8.3 ms in the median and 10 ms on average, of which 5 are latency and 2 the transmission of a piece |
| The exchange with holders | One hop of 7 ms. The median node waits longer, but is not on the critical path |
| About 11 hops up | 80 ms, at 7.2 ms in the median |
| All work on the nodes of the path | 6 ms |
| The client | 4 ms |

`readings_of_meter` has a plan of 96 bytes and no exchange but the last, and took 187 ms. So the target leaves 13 ms for all that a join adds. Smaller pieces of the plan [gained nothing](../design/concurrent-transfers.md#what-failed).

`trips_after_faults` spent 439 ms on its first attempt, of which 429 ms were the sizing pass. It has one attempt on 64 simulated nodes, so we could not examine its two plans.
