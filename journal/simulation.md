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
