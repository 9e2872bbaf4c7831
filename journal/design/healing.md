# Continuing without nodes that stay down

## Problem

Directed fault tests found six states that lasted until someone intervened, and one that stranded rows. A dead
node's rows were also never copied again.

## Results

Each state was run three times on optimized processes of `4d4be88`, following docs/operations.md. The mesh was a 3x3
grid with leaf 9 on node 8, over TLS at 2 Mbit/s and 5 ms, with three inserts a node a second. All nodes shared one
machine of 8 cores at a load average of 17 to 48. Fragments were small, so no time includes a large transfer.
`cutwise recover` ran as soon as `cutwise status` named only nodes that were off.

A time is the slowest of the three runs, from the last step until every running node had answered a whole-table
query and written, and DDL had succeeded.

| State | Ends | Time | Acknowledged rows missing |
| --- | --- | ---: | ---: |
| All nodes are killed, and node 4 stays off | By the command | 5.2 s | 0 |
| The same on three nodes | By the command | 4.6 s | 0 |
| A neighbour restarts 2 s after a death | By the command | 2.8 s | 0 |
| Voters 1 and 4 die 8 s apart, and all others restart | By the command | 5.8 s | 0 |
| Voters 3 and 5 die together, and all others restart | By the command | 4.8 s | 0 |
| Voters 1 and 4 die together, and all others restart | By the command | 6.1 s | **5 or 6** |
| Both candidates of node 4 die: its own writes | By itself | 23.7 s | |
| That also cuts off node 0, so link 0-4 is added | By the command | 21.9 s | 0 |
| A home returns to one dead candidate | By itself | 24.9 s | 0 |
| Node 8 dies, and link 7-9 is added | By the command | 24.2 s | 0 |
| The same | By replacing node 8 | 2.7 s | 0 |
| Node 4 dies, then its candidate: until two copies | By itself | 21.7 s | 0 |
| The leaf dies: until two copies | By itself | 21.4 s | 0 |
| Its only neighbour dies too: one copy after 70 s, and refusals after 90 s | By the command, run then | 0.8 s | 0 |
| All nodes start on data directories of `faf4dea` | By itself | 2.8 s | 0 |
| Then all are killed, and voters 0, 2 and 7 stay off | By the command | 24.8 s | 0 |

Node 1 is the first candidate of node 4, and the second candidate gets a batch only every 4 s. The missing rows
were therefore on no surviving disk. In a fourth run, every node returned them 8 s after both nodes had started again.

The procedure for a cut-off node first ended with "replace the dead node, or remove it". The leaf refused writes
until then, and removal discards rows, so it now names the command.

Single earlier runs on unoptimized processes waited for the first 10 s refusal before the command. They took
14.9 s for the blackout and 13.4 s for the restarted neighbour.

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
