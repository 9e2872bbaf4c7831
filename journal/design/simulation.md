# Simulating whole nodes

## Problem

Most bugs were expected between components: routing, jobs, storage and the catalog. So the simulation
runs complete nodes through SQL, instead of each protocol as a state machine. A seed costs about
0.22 s of CPU in the development profile, with a flat profile, because statements run only in bursts
around faults.

## What it found

All scripted tests passed before these runs.

| Seeds | Symptom | Cause and fix |
| --- | --- | --- |
| 6 of the first 1,000 | Internal error "1 of 2 fragments were pinned" | A replica's host became unreachable between its choice and planning. The attempt is now retried |
| 23 | A query hung | Its header was relayed while a link was briefly down, and relays report only lost frames of flows. Relayed job messages now belong to the flow, and an attempt ends when its lease does |
| 811 | No catalog quorum for 9 s, so a dead node was not sealed in time | A call lost at a dead relay waited for its 10 s timeout. A call now fails when a link on its path does |
| 200299 | No catalog quorum for 10 s after the start | A voter's recovery waited for a reply that was dropped for lack of a route back. Its first timeout is now 0.5 s |
| 302038 | A dead node's fragment stayed unreadable | See long-outages.md |
| 32, 410071, 422161 | The catalog panicked or had no leader | See catalog-consensus.md. Two of these appeared only after disk operations were given a latency |
| 1165, 2658 | A write that had been read was rolled back | See monotonic-reads.md |

Seed numbers refer to the commit before each fix. The campaigns, each on fresh seeds:

| Commit | First seed | Seeds | Failed |
| --- | ---: | ---: | --- |
| 9bca49f | 300,000 | 10,000 | 302038 |
| 1578e48 | 410,000 | Stopped early | 410071 |
| f9f68ca | 420,000 | Stopped early | 422161 |
| 7163e15 | 430,000 | 4,000 | None |
| 4edea7a | 450,000 | 5,000 | None |
| 002254a | 700,000 | 10,000 | None |
| 1d07e9a | 720,000 | 3,000 | None |
| 72ce850 | 730,000 | 2,000 | None |

The second to fourth were built just before their commits were rebased, so their timing may differ.

## Operations during faults

Directed tests found losses on faf4dea that over 20,000 seeds had missed, because no seed removed a node, dropped a
table, expired a row or kept a new replica incomplete for seconds. The operations schedule draws those steps together
with the other faults, in 40% of the seeds; the outage schedules now take a fifth of those. On the engine of faf4dea,
38 of the seeds 0 to 499 fail:

| Fault | Seeds |
| --- | --- |
| A write during a removal is discarded | 316, 375 |
| The last complete replica is dropped | 42, 434, 497 |
| Rows expire by a stale retention or a wrong clock | 12 seeds; 33 and 417 by the retention alone, 106, 253 and 433 by the clock alone |
| A removed node returns stale rows | 193, 211, 222, 266, 355, 438, 494 |
| An old catalog omits a newer node | 334, on a removed node. With an old disk, only later seeds: 3434, 3626, 3786 |
| An insert is acknowledged into a dropped table | 13 seeds, such as 15, 17 and 36 |

The draws are not uniform. By a rough estimate, uniform draws would drop a last replica in under one seed of 3,000. So
steps concern one node and its candidates, and each seed has one of five biases, which were written with these faults
in mind. The checker knows none of them.

The old disk is the rarest case, and 500 seeds were too few for it. A node must be added and written to. Another must
then be partitioned, restart from an image that predates the addition, and answer before the partition ends. A search
of the seeds 0 to 9,999 on faf4dea stopped each seed once its draws left that sequence, and ran 63 to their end. The
three above fail with "lacks acknowledged write", also without the search's filter. The draws were not widened: holding
the faults up to 15 s longer found the same three seeds first. On c152f1c the three pass, as do the seeds 0 to 299. There
3626 and 3786 draw the same partition and rollback, while 3434 runs an outage schedule.

The schedule then found four faults that no directed test had:

| Seeds | Cause and fix |
| --- | --- |
| 137 | See stale-catalogs.md |
| 12000083, 12000751, 12000788 | A node that was added next to retired nodes only got no candidate, and only a reconciled home chose one. An empty list is now filled at once |
| 12000126 | A home restarted during a handover, and waited for its removed candidate. It now lifts its seal |
| 12001130 | A removed candidate served a seal after the home had resumed. It had left the catalog's list but not the log's, so the handover did not wait for its lease. A first fix, which waited only for removed nodes of the current list, did not help |

## Mistakes in the simulation itself

**The first model was too strict.** 16 of 400 seeds failed because the model ordered a writer's
`UPDATE` after its earlier write with an unknown outcome. That write is still concurrent, and a
transaction need not see it. A writer now stops after an unknown outcome.

**One thread and a paused clock are not deterministic.** At least 5 of 12 seeds gave different
histories on a second run, although the failures above replayed. Tokio wakes watch receivers in a
random order. Seeding it needs an unstable compiler flag for the whole build, and a private watch
channel would not cover the Raft library. Each seed now runs in its own process, with `getrandom`
replaced.

**Isolating a node is not pausing it.** Its timers keep firing, so it notices its own outage. Tasks
are therefore started through one function that can suspend them; seed 23 needed two such pauses. The
Raft library's internal tasks and link handshakes are not suspended.

## Planted faults

The first seed that caught each, on commit f0960cc: a skipped sync 0, a duplicated partial 0, a dropped
partial 1, a stale replica read 13, a missing fence 74.

With the checks for in-doubt writes, forgotten seals and lost copies disabled together, 33 of 400 seeds
failed, with each of the three symptoms. Random faults had never produced a forgotten seal, which is why
it has a schedule of its own.
