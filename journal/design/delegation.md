# Delegating pipelines to other copies

## Problem

[At full size](../measurements/full-size-groups.md), seven of ten queries by key timed out in the storm, and five aggregates were refused with `53000`. The traces said "11 to 15 s lost to a failure of its link", and I took that for a stall in the transport.
**That was wrong.** The figure is the whole length of the attempt that the fault ended. The attempts were simply that slow.

The question for a cluster: what do those attempts wait for? The small history does not reproduce it, so it needs 640 nodes with all their rows, and the CPU time of each node during a storm.

Commit `58012e47`, seed 62847, real links, closed windows. The cells are the percent of one core, in samples of 5 s.

| | Median node | 90th percentile | 99th | Nodes above 90% |
| --- | --- | --- | --- | --- |
| Damaged mesh | 17 to 21 | 30 to 47 | 41 to 66 | 0 or 1 |
| Storm | 26 to 46 | 52 to 78 | 86 to 97 | 3 to 26 |

The largest nodes saturate, and their replicas mostly do not. On a saturated node, the thread of the links takes 20 to 33%, and the profile of the rest is flat. In this run all 11 queries by key missed.
Some of the virtual machines also ran at half speed, and most refusals named their nodes.

## Options

| Option | Decision |
| --- | --- |
| Choose each rank's host by advertised load | Not built. A pin on a replica polls and fences all candidates, caches and lookup slices are on the home, and a first run's cost is unknown when its hosts are chosen |
| Evict a slow rank by a new generation | Not built. It exists for tests, but repeats the job's messages on the whole mesh for one slow node |
| Split each scan among the copies | Not built. It helps a lone query, and queues are the problem here |
| **Let a copy run one pipeline at the pinned position** | Built. No other rank can tell, a failure costs only time, and the decision uses measured progress |

A pipeline starts on its own node. After 20 ms of CPU time its cost is extrapolated from its scans' progress. A probe asks each copy for its backlog, and for its own time for the same operators.

## What I got wrong

| First design | What happened | Change |
| --- | --- | --- |
| A copy is as fast as the asking node | A node on a slow machine never asked | The copy answers with its own speed |
| A pipeline will wait half as long as it has | At a third of the speed, that never predicts a gain | It keeps its speed, up to three times its wait |
| One delegation, and a shape whose output was too large stays forever | A limit of 40 kB early in a run barred the shape when its node was seconds behind | Three attempts, and a shape is barred only near the limit that it exceeded |
| A node refuses by its own backlog | It refused queries for which a copy had time | It probes first |
| A copy measures every pipeline | With `cutwise.delegation = 'all'`, tiny fragments inflated a shape's cost for each row, and 45 of 920 statements got `53000`. An independent test found that | The same minimum of rows as on the home |
| In that mode the rank waits for the copy | 3 of 5,400 simulation seeds took over 5 s, because the copy had died silently | The rank's own run starts after 250 ms |

A first comparison on a busy machine showed 1.1 s against 8.1 s. Its log had four delegations, so that was noise.

## Gain by itself

Commit `041697e5`. Six one-core nodes with 1 to 40 million rows, on each of three idle machines, with seeds 9118 to 9120. `cutwise.delegation` alternated between `off` and `on`.

| Load | Runs | `off` | `on` |
| --- | --- | --- | --- |
| 60 queries by key in 12 s, which saturates the largest node: p50 | 9 and 9 | 6.6 to 14.1 s | 1.2 to 5.1 s |
| Misses among those | | 2 to 5 | 0 |
| Screens, with the largest node at a third of its speed: p50 by key | 5 and 3 | 1.19 to 1.84 s | 0.78 to 1.21 s |
| The slowest of those | | 1.9 to 3.2 s | 1.6 to 2.4 s |

At half speed, on a busy machine, three pairs of runs showed no gain: a copy starts from the beginning and needs the inputs.

The question for a second full-size run was what the first design gains there. Seed 62847, real links, one run each.

| | Without | With |
| --- | --- | --- |
| Peak, 11 queries by key: p50, slowest | 3.3 s, 5.8 s | 3.4 s, 5.4 s |
| Storm: queries by key that miss | 11 of 11 | 5 of 11 |
| Storm: aggregates over the history that miss | 7 of 29 | 4 of 40 |
| Storm: panels, p50 and p99 | 4.8 s, 15.4 s | 2.8 s, 7.7 s |
| Storm: nodes above 90% of their core | 3 to 26 | 0 to 4 |

The peak compares the setting on one cluster, and **shows no gain**: single slow nodes bounded it, which the first design ignored. The storm's columns are different clusters. The second has warm screens, open windows, and
the change below, so it is not this mechanism's gain alone. All seven of its refusals named the nodes of one machine that ran at half speed. [The final run](../measurements/full-size-final.md) has the present design, and one pair of runs in which it did harm.

## Equal scans of several coordinators

A node kept a panel's output for 2 s, and an equal scan waited 250 ms for it. Under overload the three control centres drift further apart, and each then scanned for itself, just when the core was short. Outputs now stay for 10 s, and a
node with one core waits up to 5 s. That was not measured by itself.

## What stands in the way

- The selection of the rows with shared keys, a tenth of a query by key, is no pipeline and cannot move. Its delay on one node holds up the neighbours' main pipelines.
- A node at half speed spends most of its core on panels, which are too short to move.
- Replicas are neighbours, and two large ones can be each other's copies.
- An output of over 1 MiB, such as the exact sums of every meter, cannot return.

## Late refusals

Refusals for an unreadable fragment took 12.4 s instead of 10. Two adjacent nodes that fail together raise no suspicion, so the 2.4 s until their links were down did not count toward the wait. Now any loss does.
My first fix counted from the moment of unreachability, and gained nothing. The refusals after 21 s are queries whose fragment became readable, and then unreadable again.

## The fault scenarios

The question for 21 idle machines was the gain above, and whether the fault scenarios still meet their targets. One scenario failed before its load: `ANALYZE` had joined a background refresh, which is skipped while a home is unavailable, and returned
that refresh's `57P03`. Queries that wait for statistics or an index had the same fault. Such a requester now asks again.
