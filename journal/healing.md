# Continuing without nodes that stay down

## Problem

Directed fault tests found five states that lasted until someone intervened, and one that stranded rows.
The table has one run of each, on ten unoptimized processes of one busy machine (a 3x3 grid and a leaf, 2 Mbit/s,
5 ms), with five inserts a node a second. No acknowledged row was lost.

| State | Now ends | First answer | Writes on every node |
| --- | --- | ---: | ---: |
| All nodes are killed, and one stays off | By `cutwise recover`, after the first 10 s refusal | 14.9 s | 14.9 s |
| A neighbour restarts 2 s after a death | The same | 13.4 s | 13.4 s |
| Both candidates die (with one more link) | By itself | 0.4 s | 24.3 s |
| A home returns to one dead candidate | By itself | 0.3 s | 25.0 s |

The fifth was a dead node's rows, which were never copied again. They now are, after 20 s.

## A dropped candidate with the last complete copy

| Option | Outcome |
| --- | --- |
| Keep a silent candidate in the list until its replacement is complete | Not built. If the home then dies, the returning candidate is unreconciled and blocks the fragment |
| Record former candidates in the log | Not built. A lost disk loses the record |
| Drop it from the confirming list only; it keeps its rows, and fetchers search for them | Chosen |

The same audit found that a new candidate counted as complete before its first reply, and that fetched
rows counted before they were durable.

## Replacing candidates that may be alive

long-outages.md rejected read leases for three reasons. Two remain as their price: only the quorum's side
heals, and the other side stops reading the replicas of unreachable homes after 10 to 15 s. The third was that a
home with an old disk could return to its old candidates and fork its log.

| Option against the fork | Outcome |
| --- | --- |
| A quorum read at every start | No island could write after a blackout |
| The starting home polls all its neighbours, one of which has the newer log | Chosen, with a quorum read or a valid lease as alternatives |

That poll finds only neighbours in the old topology, so an automatic handover goes only to those.

Wrong guesses:

- A sealed home was going to stop answering, as before. A handover would then have refused every
  grid-wide query for 19 s. A running home stays current, so it keeps answering.
- A second copy of a sealed leaf was going to serve at once. But the rule that a single candidate needs no
  check after a restart relies on no other copy serving the seal. That copy now waits for the declaration.
- A home lifted its seal just after a candidate had silently died, and was then readable nowhere. The
  process now remembers the position that it lifted, which lets it start a handover.
- Virtual links and the encoding of trees assumed that a rank's host is a neighbour of its home.

The lease of 15 s was not tuned. It must outlast an election after its last renewal, and fit twice into
a minute.

## The command

No rule makes a blackout provable without a cost to ordinary faults (write-confirmation.md). Forced removal
was the old way out, and discarded rows that neighbours held. `DECLARE LOST` only says which disk is the lost
one. It deletes nothing, so a node that returns with its disk brings back any later writes.

## Full disks

| Option | Outcome |
| --- | --- |
| Refuse rows below a threshold of free space | Another program takes that space too |
| Remove dead segments before the checkpoint | Helps `DROP TABLE` only: a `DELETE` must first be logged |
| A reserve file that is released when the disk fills | Chosen |

On a 4 MiB tmpfs, `DELETE` of two thirds of a table restored writes in 0.8 s, and `DROP TABLE` in 0.5 s (one
run each). The first version passed on simulated disks and failed there: the rewrite of a segment took the room
that its checkpoint needed. Dropping a full candidate from its homes' lists was rejected, because it would free
its rows, be chosen again and fill again.
