# Detours and the delay of each hop

## Problem

Three generated workloads on 640 nodes (seeds 342550, 805377 and 826418) showed two losses that no choice of plan could avoid.

- `ToHolders`, `Shuffle` and `ToNode` send each message on one shortest path. One join sent 965 kB to five receivers, and 394 kB
  of that crossed a single link. On two meshes that three links join, one of the three carried most of a shuffle.
- A relay forwards whole messages. A plan or a result of 1 kB therefore added 4 ms to each of about 17 hops, and a relay held
  all first rows of an `ORDER BY ... LIMIT` until its last child had finished: 1,024 rows of 21 kB made a query take 253 rounds.

## Spreading routed messages

| Option | Assessment |
| --- | --- |
| Random choice among equally short paths | Not built. The mesh has few ties, and none on the last link. |
| The planner assigns paths | Not built. It would need true sizes for every pair, and the plan would carry thousands of paths. |
| Each relay picks the neighbour with the shortest queue | Not built. A neighbour's shortest path leads back through the busy link. |
| **A node with a backlog writes a link-disjoint path into the frame** | Chosen. It needs no estimate, and changes nothing while queues are short. |

These are the times in milliseconds until the last message arrives, on 320 simulated nodes with links of 2 Mbit/s and 5 ms.
Each cell has three choices of endpoints. The weight multiplies a detour's extra time when it is compared with the backlog.

| Traffic | No detours | Weight 1 | Weight 2 | Weight 6 |
| --- | --- | --- | --- | --- |
| Mesh: 300 kB between two nodes | 1382, 1334, 1346 | 736, 670, 706 | 736, 619, 638 | 736, 883, 612 |
| 2.4 kB from each node to one | 1688, 1407, 1866 | 1419, 1244, 1336 | 1406, 1369, 1428 | 1426, 1412, 1542 |
| 600 bytes from each to five | 576, 696, 912 | 528, 463, 509 | 503, 511, 601 | 570, 696, 710 |
| 2.4 kB from one to each | 2156, 1579, 1966 | 1770, 795, 989 | 1776, 820, 1005 | 1762, 917, 1092 |
| 600 bytes from each to 24 | 1756, 1515, 1266 | 1382, 1230, 999 | 1428, 1243, 945 | 1422, 1393, 1038 |
| 100 bytes from each to eight | 148, 203, 190 | 148, 226, 181 | 146, 187, 180 | 146, 204, 188 |
| Two meshes: 300 kB between two nodes | 1454, 1406, 1430 | 1011, 918, 850 | 987, 776, 792 | 889, 804, 684 |
| 2.4 kB from each to one | 1939, 2431, 1492 | 1776, 1421, 1136 | 1742, 1217, 1100 | 1787, 2007, 1322 |
| 600 bytes from each to five | 687, 733, 913 | 689, 674, 914 | 640, 708, 913 | 679, 702, 914 |
| 2.4 kB from one to each | 3067, 1593, 1586 | 1285, 1024, 973 | 1308, 1033, 1006 | 1374, 1160, 1195 |
| 600 bytes from each to 24 | 2978, 2806, 3050 | 2735, 2373, 2483 | 2791, 2540, 2530 | 2608, 2650, 2371 |

Weight 2 was kept. The gain is largest with one busy node, and least where all links of a cut are full anyway. A node sees
only its own queues, so a gather to one node still takes about twice the time of its cut.

Messages along a tree take no detour, except on the last link of a `Reduce`. Elsewhere the receiver would only queue them
for its own busy links. That was reasoned, not measured.

## The cost of the search

Wrong guess: that caching detours makes their search negligible. The simulations above had a paused clock, which hides CPU time.
On 640 real nodes, a large `ToNode` gave a hub a backlog toward hundreds of destinations. Each took one shortest-path search for each
of its links, on the network thread, and each change of link state emptied the cache. The hub missed heartbeats, which changed the link state again.
In a profile of hubs, the search and its heap were 21% of the samples. We first blamed similar stalls on index builds and shared cores.

A node now searches for 16 destinations at once and then for 20 a second. Other frames take the usual link.

| Seeds 897366, 123610 and 239633 on ten machines, one run each | Without the limit (`46d2708`) | With it (`65c9943`) |
| --- | --- | --- |
| Links that failed for silence | 48, 129, 133 | 0, 0, 4 |
| First runs: median latency over reference time | 1.61, 1.69, 1.75 | 1.58, 1.52, 1.51 |
| Timeouts of first and later runs | 2, 2, 3 | 2, 2, 1 |

The table of traffic patterns above was not measured again with the limit.

## Smaller pieces

Seed 805377 on 640 nodes and ten 8-core machines, without writes; 40 queries with a reference time under 0.5 s, one run each:

| Smallest piece of a broadcast, chunk of a `Reduce` | Rounds of queries 0, 31, 32 and 50 | Median latency |
| --- | --- | --- |
| 1,100 and 800 bytes | 63, 64, 73, 47 | 0.32 s |
| 200 and 800 | 54, 61, 72, 45 | 0.33 s |
| 200 and 300 | 56, 56, 64, 41 | 0.31 s |

Wrong guess: that this would save 50 ms of a typical first run. It saves up to nine rounds, but with eight nodes on each core
the CPU time of the further messages takes that back. Both minimums are now 400 bytes, between the measured settings, and a
piece grows with the square root of its broadcast.

The first rows of an order now merge in the same buffer as groups do, so a relay forwards them chunk by chunk. The planner
had charged a prefix join its whole transfer at each hop, and no longer does.
