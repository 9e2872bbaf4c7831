# Why the storm refused most queries

## Problem

In [the last run at full size](../measurements/full-size-shuffle.md#storm-scenario-5), 71% of the answerable panels missed, and joins on a holder index took 23 to 28 s on the damaged mesh. That entry lists three suspects in the index's
failover. No trace had confirmed one.

The question for a cluster: where do the time and the bytes of such a join go? It needs 640 nodes with real links, but not their history. `--weeks 2 --min-rows 77000 --max-rows 2300000` keeps the number of keys with a
26th of the rows, so 40 machines of 8 cores suffice, and seeding takes 20 s.

## What the traces showed

Commit `be22cd58`, seed 51421, real links. The damage is that of the storm's onset, held constant. Each figure is one sample of 3 to 5 s, or one query.

| | Undamaged | Damaged |
| --- | --- | --- |
| A count alone | 0.43 to 0.59 s, 0.12 MB on all links | 0.77 to 0.86 s, 0.12 MB |
| A join on the meters' index alone | 0.77 s, 1.2 MB | 1.0 to 1.6 s, 1.0 to 1.7 MB |
| Screens: frames a second on all links | 339,000 | 454,000; 579,000 with the storm's writes, and 793,000 with its flaps |
| Of those, forwarded for other nodes | 12,000 | 74,000; 99,000; 140,000 |
| Screens: median panel, and refused panels | 2.4 s, 3% | 7.3 s, 17% |

**All three suspects were wrong.** Replicas lacked an epoch for at most 3 s at a time, new epochs kept coming every 5 to 7 s, and no query waited long for one. The mesh was saturated:

1. **The nearby search crosses every link,** two or four times for each index. Trees avoid the cellular links, but the search cannot. Its messages for a dead link take a detour, often over further cellular links.
   The busiest links were those of 0.5 Mbit/s, with 400 to 1,000 small frames a second in each direction, up to two thirds of them forwarded.
2. **The search advances in lock step.** One traced join spent 1.5 s of 2.7 s in four rounds on one slow link.
3. **The pin window took lost packets for overload.** Its target was a third above the idle time, and on these links the idle time varies by more. It shrank, and made all refusals on the damaged mesh.
4. **Early pins doubled the passes.** A few cellular links with jitter passed the threshold of 60 ms, so all other ranks pinned a round trip later.
5. Registrations and epoch copies waited in one queue with the copies of whole fragments, behind 250 kB at a tenth of the link.
6. A resumed query named the epoch of its first attempt, which nodes had evicted after 20 s. It then started again.

## Options for the search

| Option | Decision |
| --- | --- |
| Search only over live links | Rejected by calculation. 6% of the moved keys would be missed, about five for each query, so every query would run twice |
| Tell the neighbours when the key is written | Rejected. A neighbour may pin before it hears of the key, so one round on every link remains |
| Hold the write until its holders know, as a fence does | Rejected. A tenth of the writes would take a round trip to the leader and a fence, over a second on these links |
| **Leave out the keys of rows that the plan cannot read** | Built. New keys come with rows of the present time. A window that ended earlier needs no search and no registration |
| **Ask the directory instead of the neighbours** | Built, for the other queries on meshes with slow or dead links. It takes a round trip to the leader, on the links of a tree |

The first of these flatters the benchmark. Its writes must change no expected answer, so every window ends before them, whereas an operator's last hour ends now. `cutwise.skip_unread_writes = off` shows the other case.

A rank derives the windows from the physical plan that it runs, so the coordinator's choice of a method cannot cause a wrong answer.

## The onset

With the search gone, the damaged mesh had no misses, but 60% of the panels still missed at the onset. Nodes fail one after another for some seconds, each failure ended every running job, and each query started again at once: 11 jobs a query in 5 s.

- Retries within one burst of faults wait 0, 150, 600 and 1,000 ms, and stay in their groups for up to 12 attempts.
- A node sends one report for all the jobs that a fault has ended, and probes at most 24 of them a second on each host.
- The time that a node has been silent counts toward `unavailable_timeout`.
- One slot of the pin window admits a whole group. Before, a group had as many members as the window had slots.

## Results

The small history, seed 51421, on which these were tuned. Each cell is one run, with the share of answerable panels that missed. Each row includes those above it, and other changes of the same hours. No change was measured alone.

| | Closed windows: onset, storm | Open windows: onset, damaged mesh, storm |
| --- | --- | --- |
| `be22cd58` | 53%, 35% | The same code path |
| Time windows, the directory, [narrow fences](narrow-fences.md), the plan cache | 60%, 0 | 87% on the damaged mesh |
| Job groups and paced retries (`f37d57d1`) | 2%, 0 | 27%, 0, 27% |
| A slot for each group; [at full size](../measurements/full-size-groups.md#storm-run-d---duration-60), on a fresh seed | 0, 0 | 22%, 0.1%, 7% |

## What got worse

`c9a78dde` and `caf47268` ran one after the other on each of six machines, in both orders, with 64 nodes and a hub that runs an eighth of the time.

| Median | Before | After |
| --- | --- | --- |
| Short queries | 0.45 to 0.52 s | 0.30 to 0.40 s |
| Writes elsewhere | 25 to 28 ms | **46 to 80 ms** |

The suspect is the higher threshold for early pins: if the hub no longer pins first, all fences wait for it. That was not tested. The same comparison under link flaps and without faults showed no difference beyond the noise.
On that mesh (seed 8841), four concurrent gathers of 15 MB often exceed their limit of 60 s without any fault, on both commits. [A later entry](concurrent-transfers.md#four-gathers-at-once) has the cause.

## A paused coordinator

Simulation seed 731000006 of `--schedule snapshots` found a query that waited for its time limit. Its coordinator was paused for 37 s. Two ranks had sent their completion, then discarded undelivered messages, and gave up their reports after 6 s.
The coordinator's links went down and up in one instant, so it saw no lost host, and it probes no child whose completion it has.

My first guess was that those ranks answered probes as complete. Changing that had no effect. A report that finds its coordinator unreachable now waits up to 15 minutes for the same process to return.
