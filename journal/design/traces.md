# Tracing every query

## The problem

The first run at full size needed a patched build to show where its time went. `EXPLAIN ANALYZE` had no timestamps, and its `Slowest node` was the one with the most CPU
time in a stage: with one node paused for 0.4 s at a time, it named another in 5 of 8 trials. It also ran the query again, without the cache, so it could not explain the run that
had been slow. A small query sends about 700 bytes for each node, so a budget of 2% is 14 bytes.

## Decisions

Only the chosen options were built. The figures for the others are estimates.

| Question | Options | Choice |
| --- | --- | --- |
| When do records travel? | With each completion message: a node's summary is about 100 bytes, and concatenates up the tree. Or afterwards, when someone asks. | Afterwards. The completion message even lost its traffic counts. |
| How are a send and an arrival matched? | A timestamp in each message, 3 bytes of about 100. Or both ends log the channel's hash and the sequence number. | Both ends log. A rank's log is bounded, so a long stream loses the middle of its path. |
| How are clocks aligned? | Probes when the trace is gathered, which drift has invalidated for an old query. Or the job's own messages, the fastest in each direction. | The job's messages. An arrival at the end of a stall is left out, or half the stall would move to the opposite direction. |
| Where is the critical path found? | On the coordinator, from all events: over 1 kB a node. Or by a request that follows it backward. | The request. It costs twice the path's latency, beside the reduction. |
| Stalled node or slow link? | Peers cannot tell. The kernel's receive times do not exist in simulation, and `SIGCONT` covers one cause. A timer of 20 ms would triple an idle node's wake-ups. | A timer of 250 ms. The lateness is a lower bound, so only time that is otherwise unexplained is charged to the longer interval since the previous timer. |
| What is disk time? | Segments are mapped, so a read is a page fault inside a copy. | The time inside reads, if the thread has blocked, and at most its time off the core |
| How does code reach the recorder? | A parameter, or a task-local value | Task-local. `run_compute`, `run_blocking` and `Communicator` record by themselves, so inference and holder indexes are covered without a change. |

The trace replaced the reduction of stage profiles, the traffic counts and the coordinator's list of steps. `SizeLog` stays: it holds key sketches and a signal that the
coordinator watches while the job runs, and so is an input of replanning. The trace has each stage's rows and bytes by itself.

With 24 processes and one of four nodes paused for 0.4 s at a time, `Slowest node` named the paused one in 16 of 16 trials. In one of them the last attempt did not involve that node:
it had been suspected, and a replica had answered. So a lost attempt counts for the node that failed during it.

## Cost

Two clusters of 24 nodes ran the reference mix at the same time on one shared core, so that both saw the same noise. One had a build without the recorder, the store and the
timer. Each row has four runs, with the order swapped. The figures are the traced cluster's excess.

| Load | CPU time | Bytes on all links |
| --- | --- | --- |
| `steady` | -0.2, 0.5, 2.0 and 1.6% | -0.6, 0.2, -1.2 and -0.3% |
| `peak`, which overloads the core | -0.7, 1.7, 2.7 and 2.5% | 4.2, 5.6, 5.8 and 7.4% |
| No clients | 3.8, 7.0, 5.2 and 6.0%: 0.14 ms a second on each node, for the timer | No difference beyond the noise of 5% |

**A wrong guess:** that a budget for each coordinator bounds the traces that are gathered unasked. `peak` overloaded the shared core, most queries took over a second, and all 24 coordinators spent
their budgets. Now a node also charges each such gathering that passes it. After that change, one run of 40 s at 120 queries a minute, which still overloaded the core, had an excess of 0.0% in CPU time and 2.6% in bytes.
The first burst of eight is most of that: a gathering on 24 nodes takes 0.2 s and about 24 kB on all links. Three runs at the full rate overloaded both clusters until queries failed or the run timed out. The one that ended had an excess of 4% and 10%.

## The trips of a small query

A five-table sum over an hour took 0.33 s at full size, against a round trip of 0.12 s, and the guess was that it crosses the mesh several times. It does not.
`cutwise-experiments trips BUNDLE load_per_region` ran that shape 12 times on 640 simulated nodes, beside writes with new keys, and took 41.4 rounds on average against a bound of 25.0. The bundle is that of
`cutwise generate bundle --nodes 640 --readings 2000 --max-readings 20000 --queries 400 --seed 1`. The critical path had 30.9 messages on average, in one of three forms:

| Case | Messages | Rounds | Bound | The path |
| --- | --: | --: | --: | --- |
| The rows are last | 27 | 36 | 24 | 12 hops down, 2 to ask neighbours for new keys, 1 to a holder, 12 up |
| The check of the holder index is last | 30 to 35 | 41 to 48 | 24 to 28 | 12 to 14 down, 2 to ask neighbours, 9 or 10 to the directory at the centre, 6 to 9 from there to the coordinator |
| A guess of holders was wrong | 44 | 60 | 24 | 12 down, 10 to the centre, 10 back out, and 12 up in a second run |

The third case was the first query after the writes began, before an epoch had turned the search on. Most of the excess is the cost of a hop, and not the number of hops: 6.6 ms instead of 5. The simulation rounds each hop up to
whole milliseconds, which explains about 0.6 ms. Downward, the header and the plan take 7 ms a hop, or 8 for a new shape. Upward, the last five hops carry up to 600 bytes of partial sums.

With the writes starting 15 s before the queries, as they now do, none of 156 load queries ran twice, and this shape took 39.3 rounds.

On all 39 shapes of the mix, the mean path had at most 12.7 messages more than its bound had rounds, and for 32 shapes at most 6. One of 400 queries waited for a sizing pass.

The traces of 22 first runs over recent windows, at full size on 640 machines, agree. Their median was 0.28 s against a round trip of 0.11 s, with 23.5 messages on the critical path, and 92% of all their time was on links.
The five-table sum took 0.26 s: 28 messages, by way of the centre, and 7 ms of planning. A message of under 100 bytes on a critical path took 7.9 ms in the median and 17 ms at the 90th percentile, on links of 5 ms. The trace cannot tell how much of that is the
network between the machines, and how much a receiver's wait for its only core.

No trip was removed. What stands in the way:

| Excess | Rounds | Remedy | Why not yet |
| --- | --: | --- | --- |
| The check goes by the centre | 0 to 7 | Only ranks with pending keys ask the directory, and the coordinator compares their answers | Every rank reports to the directory, so that it sees two ranks gain one key. Skipping it only when no key is pending gains nothing under steady writes. |
| The search among neighbours | 2.4 | Overlap it with the exchange to the holders | It prevents the second run, which costs 20 |
| The header at each hop | about 3 | Send `homes` as a difference from the tree's members, and name an unchanged tree by its digest | Needs a cache of trees, and a fallback for a miss |
