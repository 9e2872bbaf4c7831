# Stages, streaming and orphaned ranks

## Problem

A review of `faf4dea` found that `execution` had five jobs around one struct, with retry policy in six
places. Its recursive interpreter held each exchange's whole input, uncharged, and a `Let` body waited for
its value. On real processes, one 3 s pause hung lookup joins on every node for 120 s.

## Orphaned ranks

By reading, a resumed node handled a job's header and then the loss of its link before the rank's task had
recorded its parent. The orphan then held a slice's mutex while it waited for a home that had left the job.

| Option | Verdict |
| --- | --- |
| Record the parent's host when the header arrives | Built. It closes this race only |
| A heartbeat from the coordinator | Not built: a message a second on every link, for each job |
| **A rank over a second old probes its parent and children** | Built. It also covers a lost abort, and a replica host that is no neighbour. One call a second for each neighbour, and none for short jobs |
| Lookups without any coordination | Not built: a burst on cold slices would fetch each row 30 times |
| **Copy-on-write slices, and a wait no longer than one's own fetch** | Built |

`simulate --soak-fault-count 500`, seed 0, in simulated time. Every answer was exact and nothing outlived
its job. The soak was written after the fix and was not run on `faf4dea`, so it is not known to reproduce
the original hang, and the three changes were not measured separately.

| Code | Queries | p50 | p99 | Slowest |
| --- | ---: | ---: | ---: | ---: |
| These changes | 12,266 | 88 ms | 1.79 s | 2.79 s |
| `3271ea2`, with stages, the content cache and suspicion | 12,173 | 88 ms | 1.19 s | 2.29 s |

### On real processes

These runs used optimized builds and TLS links of 2 Mbit/s and 5 ms, on one busy machine of 8 cores.

The original hang was reproduced on ten nodes, with a `Lookup` of 200,000 rows into 50,000: update the pinned table, pause
a node for 3 s during the join, and join again.

| Code | Pauses | Ranks left on the node | The next join |
| --- | ---: | ---: | ---: |
| `faf4dea` | The first of each of 3 runs | 1 | 119.1 s |
| `4d4be88` | 12 | 0 | At most 0.18 s |

Five 3x3 grids then shared 248 pauses and 252 kills of 0.2 to 6 s, one node at a time. Each got about three
queries and three writes a second, open loop. The queries were the soak's and one for `ToNode`, half with perturbed plans.
Sampled plans had every kind of exchange. Answers were compared with DuckDB, and marginals with enumeration. All were exact,
none was refused, and no rank or query memory was left. Queries whose own node had the fault are not timed.

| Code | Queries | p50 | p99 | Slowest | Over 5 s | Load average |
| --- | ---: | ---: | ---: | ---: | ---: | --- |
| `4d4be88` | 8,411 | 143 ms | 1.23 s | 5.31 s | 3 | 15 to 48, median 26 |
| `86c08e1`, with the same seeds | 8,306 | 110 ms | 1.06 s | 2.24 s | 0 | 3 to 15, median 7 |

`4d4be88` missed the limit of 5 s. All three queries waited for the end of one pause of 5.2 s, at a load average of 29. Two
neighbours took their links down after 1.6 s, and the third never did. In the other 128 pauses of 3 s or more, all links
were down within 2.4 s. The probable cause is the failure detector's allowance for a long run queue or late timers, but it
logs neither. By reading, one sample of a long run queue also suppressed a neighbour's suspicion for the whole silence.

`86c08e1` samples again on each tick, and reports a silent neighbour under any load once another node has lost its link to it.
Unit tests cover both changes. The second run does not show their gain, because the machine was far less busy.

## What streams

A link carries 15 MB in the default time limit, so the rows that cross it are few. Memory goes to rows that
never cross: the private rows of a `ToHolders`, and inputs that prove too large to send.

| Option | Verdict |
| --- | --- |
| Bounded channels between pipelines | Not built. Operators are synchronous, so each waiting pipeline would keep a thread, and the simulation has only one |
| Send chunks while the scan runs | Not built. It hides at most the scan's time, and unsorted chunks encode worse |
| **Run a large pipeline again inside its consumer** | Chosen. It costs a second scan, plus the first one's work up to 1/32 of the memory |
| **Count an oversize input without holding it** | Chosen. The next plan gets the true size instead of a memory error |
| **Credits on the trees of a `Reduce`** | Chosen, with a window of 256 KiB. A stream under 64 KiB sends no credit |

Credits travel as control messages; behind the rows of a duplex join they would wait for a whole window.
The links to the root need none, because the root holds every row anyway. `Broadcast` and the routed
exchanges have no credits: their encoded bytes are bounded by the size check and charged to memory.

The gain is in memory only. With 3.9 MB for queries, a node joins 100,000 readings whose collection would
take 4.8 MB (`crates/engine/tests/integration/stages.rs`). Larger sizes were not measured by themselves.
With replanning and streaming each forced in 30% of the settings, 3,387 generated queries had no wrong answer.

A first version sent the profiles of `EXPLAIN ANALYZE` in the query's flow, which added 100 to 450 bytes to
the busiest link that it reported.

## Overlap

The grouped count of `benchmarks/generated/path_join.py` took 4.0 to 4.4 s. The guess was that its halves should run at once. That was
wrong: the first table's message would have 1.6 million groups, so the best root is that table. Its aggregate did start early, but had
74 MB, so it was discarded and ran again after the last message. A pipeline with an aggregate is now held up to an eighth of the memory.
That alone took the query from 3.99 s to 3.29 and 3.52 s. Beyond an eighth the aggregate still runs twice, because a stage's output cannot spill.

`f6fdcad` misses the target of 3.5 s. It took 3.64, 3.57 and 3.61 s, alternating with 4.32, 4.29 and 4.16 s of `5ea1b92`, and 3.6 to 3.8 s on an
otherwise idle machine. Operators take 0.7 s of the critical path, and the three transfers the rest. Which later change slowed those is not known. A quarter of
each message took a detour of five to seven hops.

Two further designs were built. They ran the first runs of generated seeds 55101 and 55102, with 16 nodes on three cores,
6 million rows, reference times under 6 s and no writes. Each cell is the geometric mean of one run, in seconds. The first row ran first, on
newly loaded data, and the others found its indexes on disk.

| Design | 55101 | 55102 | Queries that changed most |
| --- | ---: | ---: | --- |
| **Transfers add up, and only aggregates start early** | 0.279 | 0.297 | |
| Work beside the critical path counts half (`0463bec`) | 0.262 | 0.283 | 2.6 to 1.6 s, but 0.66 to 3.0 s and 0.62 to 1.07 s |
| It does not count, apart from the delay to other queries | 0.267 | 0.291 | The same three |
| Local filters, joins and windows start early too | 0.279 | 0.299 | 1.7 to 2.6 s and 3.4 to 4.3 s |

The critical path also changed none of six plans on the path of four tables. The planner already roots it in the middle where that pays,
because concurrent CPU time counts half: a plain count takes 2.1 s. Its predicted time still adds all transfers, and is 3.8 s.
An input that starts early loses the join's key filter, and its rows must be held. That design is one more pattern in `starts_early`.

Starting a consumer on part of its input was not built. A message of 200,000 keys takes about a second on the links and 20 ms to encode and decode,
and the scan that probes it needs all its keys. Credits for `Broadcast` and the routed exchanges were not built either: each receiver
keeps all its rows, so they would only move encoded bytes from a link's queue to the sender.

## Starting a retry on suspicion

| Option | Verdict |
| --- | --- |
| A shorter failure timeout | Not built: a false alarm closes the session and restarts long queries |
| Keep the first attempt, and race a second | Not built: it doubles the load during every fault |
| Suspect a link after 0.85 s | Not built. By calculation, 1% loss on 1,100 links gives 0.4 false alarms a second |
| **Suspect a node that two neighbours find silent** | Chosen. Sessions stay up, and only jobs under 3 s old restart |

Over 20 faults, p99 went from 1.78 s to 1.29 s. The remaining slow queries had restarted before some relay
knew of the suspicion. Flooding it at once gave 1.00 s. A node that was itself paused distrusts its clock
for several seconds, which probably explains the unchanged maximum of 2.1 s. One silent link between two
live nodes still takes the full timeout.

On real processes at a load average of 29, one of 500 faults on `4d4be88` held three queries for the 5.2 s of a pause. Two
neighbours took their links down, and the third neither did so nor reported the silence. Either one sample of a long run
queue was kept for the whole silence, or its timers were late; the logs do not tell. `86c08e1` covers both: the run queue is
sampled after each tick, and another neighbour's loss of its link overrides the overload.

## Fixed cost

A rank's completion used to wait for the release, which made it a fifth pass over the tree. It now leaves
with the rank's rows. This was not measured by itself, and all changes together show no gain.

The reference mix at peak for 40 s, seed 4171, on 64 nodes with at least 200,000 readings each, which
shared 27 cores of an AMD EPYC, over links of 2 Mbit/s and 5 ms. The runs alternated, and none missed an
answer. `dc5cf8e` also has a new planner and other changes.

| | `faf4dea` | `dc5cf8e` |
| --- | --- | --- |
| p50, ms | 173, 179, 176 | 172, 178, 174 |
| p99 of 200 queries, ms | 390, 408, 386 | 505, 516, 517 |
| Write p99, ms | 143, 144, 145 | 144, 144, 144 |
| CPU of all nodes since their start, s | 60, 62, 67 | 64, 74, 67 |

The worse p99 is not explained. Of 74 queries compared by `EXPLAIN ANALYZE`, two took over 8 more rounds:
a `load_of_postcode` whose new plan adds a `Lookup`, and a `load_per_meter_of_district` with the same
operators on other trees.
