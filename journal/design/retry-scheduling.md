# Joins under frequent faults

## Problem

On 64 machines with about one fault a second, 90% of the required queries succeeded, against a target
of 99%. The history showed a state that sustained itself: for 35 s of faults the median join took 1 s,
then it jumped to the 60 s timeout and stayed there until the faults stopped.

`cutwise-experiments availability 1 64 40` reproduces it in virtual time, without CPU cost. It is
harsher than the fault test: all 40 faults are outages, and a third are silent. It is one seed, and
each row adds to the row above, so a difference of a few seconds means little.

| Code | Joins that succeeded | Median join | p90 join | p90 aggregate |
| --- | --- | ---: | ---: | ---: |
| Before: random delays of up to 6 s from the third abort on | 71 of 79 | 22.7 s | failed | 4.4 s |
| `f283ae4`: fetch dictionaries and publications from neighbours; keep the published epoch | 71 of 79 | 24.4 s | failed | 4.3 s |
| `a795b64`: older queries first on links; at most four retries, by polling | 74 of 79 | 6.5 s | 26.6 s | 6.8 s |
| `6e15e7c`: a retry queue instead; no backoff after a new fault; ignore unrelated catalog versions | 75 of 79 | 9.3 s | 20.8 s | 12.0 s |
| `6639966`: no epoch on a cut-off node; links go down together; fewer bytes | 76 of 79 | 2.5 s | 5.0 s | 3.0 s |
| `544d09a`: entries of the queue expire; a first link level of 512 bytes | 76 of 79 | 2.5 s | 5.6 s | 2.9 s |

The three failures of the last row are queries whose own node was killed within 4 s. The experiment is
meant to leave those out, and now does; every row above was measured while it still counted them.

The first five rows were measured before these commits were rebased onto other work. The fault test on `c894b48`,
which lacks only the byte savings, gave 99.63%, with no timeout.

## What was wrong

**A cut-off node made everyone rebuild an index.** A node that is isolated, or wakes from a pause, reaches
only itself, so it is its own leader. It folded its pending keys into an epoch that no other node had.
Its next query named that epoch, all 64 ranks reported every key as pending, and the leader built the
index again, which needs several seconds without a fault. We found this last, by logging each rank
that lacks an epoch, and it is the probable trigger of the collapse. A background refresh is now
skipped while any home is unavailable. After the change, no rank lacked an epoch in the whole run.

**Equal sharing is the worst order when work can be lost.** With least bytes first, ten equal joins all
finish at the time of the last. Within levels of sent bytes, links now serve the oldest query first.
Without faults, that alone took the slowest join from 0.84 to 0.55 s. With a first level of 4 KiB, a
small query beside a burst of 30 took up to 1.0 s, against 0.56 s before; by calculation it waits 0.5 s
on a link for the burst's first levels. The first level is now 512 bytes.

**One silent crash caused an abort for each neighbour,** up to 0.5 s apart, because their ticks are not
in phase. A node now counts another node's report as one tick of silence.

## Wrong guesses

- *That restarts failing on unknown dictionaries mattered.* They were 101 of the first 598 aborts, but
  each cost one round trip, and removing them changed nothing (row 2).
- *That retry order was the whole cause.* Rows 3 and 4 cut the median to a third and left the tail. The queue is
  kept over polling because it has no random wait and a fixed order, not because row 4 is better; the
  two were not compared again once the rebuilds were gone. Its cost is that a twice-aborted aggregate
  waits behind older joins.
- *That a Lamport clock can order queries.* Two coordinators that share a link need not see each other's
  jobs, so one's clock can lag without bound. The wall clock replaced it, for scheduling only.
- *That this lag was why the overload test failed.* The cause was in admission: coordinators that took the
  same token at once never repaid it, so each got the whole guaranteed rate. Least bytes first had
  hidden the backlog from new queries.
- *That entries of ended queries would drain through the slots.* They left at 20 a second, so after 800
  failed queries a twice-aborted one took 43.6 s instead of 7.7 s. A review found it. Only an abort that
  follows a change of the link state is queued now, and every entry expires after 8 s.

## Bytes

A join sent about 4,000 routed messages of a few rows each. Queued small frames now fill a TCP segment,
and a message no longer repeats its job's identifier. Together they took the join from 1.52 to 1.07 MB
on all links, and from 25.8 to 18.5 kB on the busiest. Corrected holder lists now go only toward their
holders instead of to every node; that was not measured by itself.

## Not built

| Option | Reason |
| --- | --- |
| Bundle the rows of all pairs along one tree | By calculation the root's links carry 15 to 20 kB each way, no less than the busiest link now, and no hop can forward before it has everything |
| Repair an attempt by replaying messages to a replica | The replica would have to reproduce the dead home's pinned snapshot, and it keeps only its latest |
| Detect silence in under a second | Three lost TCP retransmissions take 1.4 s, and a false alarm restarts every query |

Silent faults now set the tail: each stalls every grid-wide query for about 1.5 s.
