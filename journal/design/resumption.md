# A query that keeps its snapshot

## The problem

A lost node restarted every query in flight, with a new snapshot, plan and trees. A crash at 70% of a 22 s query made it take 33 s, and with one crash in 10 s no query of 20 s finished.

## Options

| Option | Result |
| --- | --- |
| Replace the rank inside the running job, and replay its peers' messages to it | Not built. Its parent has consumed a prefix of the old run, and a relay's output depends on arrival order. Every exchange would need a log and a way to undo a sender |
| A new job on a new snapshot, with reuse by content | What existed. Writes change the rows, a changed mesh changes the trees, and an abort cancels running pipelines |
| **A new job on the same pins, plan and trees, with reuse by content** | Built. No exchange knows of faults, and two runs of a rank cannot mix, because they share no channel |

Reuse by content keeps the protocol's safety where it was. A payload is omitted only if the receiver has the same bytes, and a pipeline is taken over only if its plan and inputs are equal.

## Who knows the position

| Option | Cost |
| --- | --- |
| Pin reports carry each position to the coordinator | About 2 kB more on its links, for every query |
| Each home tells its candidates at every pin | Two more messages a node for every query. Limited to queries that are predicted to be long, it misses the mispredicted ones |
| **The coordinator announces a job that has become long** | One byte in the header of a short query. A candidate keeps 5 s of versions, as checkpoints with at most 32 entries each |

The announcement must reach ranks that have finished, which are most of them while a query waits for its largest node. So each rank keeps its pin and its children for 5 s.

## What each step gained

Nine simulated nodes in a grid, links of 200 kbit/s, a gather of 25.0 s to a corner, and a silent crash at 70%:

| Victim | Same pins and trees | Also chunks offered to the root |
| --- | --- | --- |
| Only a sender, or a relay of little (4, 5, 7, 8) | 25.9 to 27.2 s | 26.1 to 26.3 s |
| A relay of much (2, 6) | 30.8 and 32.2 s | 26.1 and 27.5 s |
| One of the root's two neighbours, which halves the cut (1, 3) | 33.5 and 42.8 s | 33.2 and 33.3 s |

The message cache works hop by hop, and a moved relay has new hops, so everything behind it was sent again. On 64 processes that made the first version no faster than a restart: 36 s.
Senders now offer their digests to the root. Merged chunks cannot be offered, so the links into a lost relay of a merging `Reduce` still carry their rows again.

## A meltdown

The first announcement had no number. In some runs on 64 processes, the control queues of a few links grew to 32 MiB, heartbeats waited behind them, and the mesh did not recover within 400 s.

Wrong guesses: frames that multiply on bypasses, and a failure report for each lost frame. The debug log showed 1.7 million requests to retain a version, for a few snapshots.
Reliable messages arrive at least once, and this was the first whose copies each caused further messages. An announcement is now passed on once. A node also reports a job's failure only once.

## Incomplete chunks

With two crashes, one choice of trees took 32.6 s instead of 26. The first guess was the detour to a moved relay's host. Letting streamed rows skip such a relay (a commit on main, reverted) left that at 32.6 s, and
made another case worse: 30.1 s. The messages showed that one of the root's links had completed no chunk in 6 s. The router chose a path for each frame, so every chunk had one frame behind the backlog of the other link,
and the abort discarded all their other frames. With one path for up to six frames of a message, the four cases of the test take 25.8 to 26.6 s.

## Finished ranks

A rank that has finished is still needed by the next generation. If every node computes for 20 s and one crashes every 10 s, each crash would start another 20 s, and the query would never end.
The small output of a long pipeline therefore goes to the replicas. A rank that is lost while it computes still starts again.

## What an independent test found

It found no wrong answer. On nodes of 64 MiB, one join failed 34 times in a row on its snapshot, and took 52 s instead of 3. That happened once, and was not reproduced. The likely cause: a moved rank always sent
digests first, and a job fails if both ends have evicted such a payload. Only the first generation on new hosts now does that, and repeated failures on the same hosts end in a new plan and snapshot.
Ranks also kept computing for 8 s after the death of their coordinator.

## Measurements

Processes in network namespaces, with links of 2 Mbit/s and 5 ms, and a write a second on each node. The machine also ran the test suite, at a lower priority. Every answer was checked. "Before" is `5bf324ca`.

| One silent crash at 70% of a 15 MB gather, 64 nodes, alternately | Before: calm, with the crash | After |
| --- | --- | --- |
| Seed 71 | 20.8, 23.7 s | 20.9, 21.9 s |
| Seed 72 | 17.3, 35.3 s | 17.7, 21.9 s |
| Seed 73 | 13.9, 26.3 s | 15.1, 17.0 s |

| A crash every 10 s; four queries, one run each: p50, slowest | Calm | Before | After | 1.5 times calm plus 3 s |
| --- | --- | --- | --- | --- |
| That gather, seed 75 | 14.0, 22.8 s | None finished | 29.3, 43.8 s | 24.0, 37.1 s |
| Hashing on 16 nodes whose work differs up to 30 times, seed 74 | 13.7, 14.2 s | One finished | 14.5, 26.1 s | 23.6, 24.3 s |

Both miss their target. The gather keeps trees that were packed for the whole mesh, and the flow halts near a silent node until it is detected; we did not separate the two. A rank that is lost while it computes starts again,
which probably explains the slowest hashing query. Those nodes were not bound to one core each. Moving a rank off a node that is slow but alive is not built.

## Forcing it in tests

Real faults seldom hit the short queries of tests after they can resume. `cutwise.force_resumption`, which only a build with the feature `testing` has, retains the pins at once, discards the
first answer, and runs the next generation with a random half of the ranks on replicas. The differential test and the simulation set it for some queries. It is off because every query then runs twice.
