# Reading replicas without a majority of the voters

## Problem

A read lease came from the home or from the Raft leader. With four of eight voters dead, or four on each side of a
partition, intact replicas stopped answering after 10 to 15 s. The voters were also the eight best-connected nodes near the
centre, so one regional outage could stop every grid-wide query. The refusal then advised `cutwise recover`, which needs the
same majority.

## Leases

| Option | Outcome |
| --- | --- |
| Nine voters | Ends ties, but a lease still needs five voters and an election. Not built |
| No leases | A home could never replace an unreachable candidate (healing.md) |
| Any half of the voters whose logs have no later entry | A majority that dies one by one often leaves an uncommitted entry, usually the seal of the first. Nothing could ever commit or remove it. Not built |
| Any half of the voters whose later entries do not concern this node | Chosen |

A voter replays its log and compares the catalogs before and after each entry that it does not know to be committed. A seal
that begins does not end a read, so it withholds only the confirmation that a restarted candidate needs before it accepts
entries. The leader is asked only if too few voters confirm, so a lease no longer waits for an election either.

A voter that restarts still needs four others. With four dead, one more restart therefore ends the leases.

## Placement

The table counts, for each of the 640 nodes as the centre of an outage of its nearest nodes, whether the largest remaining part
has fewer than five voters, and in brackets fewer than four. It is from a model of the placement rule on
`cutwise generate topology --nodes 640`, seeds 1 to 3, and gives the range over the seeds.

| Least hops between voters | Most hops between voters | 16 nodes out | 64 nodes out | 160 nodes out |
| --- | --- | --- | --- | --- |
| 1, as before | 3 to 4 | 12 to 27 (7 to 19) | 102 to 134 (67 to 119) | 313 to 327 (259 to 289) |
| 3 | 6 | 0 | 34 to 54 (7 to 20) | 231 to 261 (131 to 158) |
| 4 | 8 | 0 | 9 to 43 (0 to 9) | 224 to 255 (85 to 113) |
| 5, chosen | 10 | 0 | 0 to 13 (0) | 126 to 198 (31 to 92) |
| 6 | 10 to 12 | 0 | 1 to 5 (0) | 116 to 156 (21 to 35) |

Five is the least spacing at which no outage of a tenth of the mesh stops reads. Heartbeats and election timeouts grow with the
round trip between voters: by the formula, from 480 to 600 ms for a heartbeat. Without a limit, a line of 640 nodes would have
had heartbeats of 13 s. Voters keep at least three links, so a mesh of 16 nodes has the same voters as before.

An upgraded cluster moves one vote at a time, because a node stops voting as soon as the catalog drops it, before Raft's
membership follows.

## On real processes

64 nodes with 12 million rows, loaded by d0c88f3, shared one busy machine of 8 cores, with links of 2 Mbit/s and 5 ms. After the upgrade they moved seven
votes in 14 s. Then, three times, four random voters whose loss left the mesh connected were killed. All 244 grid-wide queries of the next 45 s
were answered and exact.
