# CPU time and memory of a node on a shared machine

## Problem

At peak, 640 nodes on 8 cores have 12.5 ms of CPU time a node a second. A node of a 64-node cluster uses about
24. This was not solved: the changes below save under a tenth.

All figures are from release builds on one 8-core AMD EPYC virtual machine with other work on it. Clusters
ran the reference mix with 50,000 readings on a typical node, over links of 2 Mbit/s and 5 ms.

## Profile

A query costs a node about 31 context switches of 0.13 ms each. A message needs two: one when its emulated
delay ends, and one at the receiver. The profile is flat. The kernel has 30% and the allocator about 10%, and no
function of the project has much over 1%. Polling a listener that has no connection cost 1.3%. So a function costs
by its first touch and not by its work, which points to cold caches and TLBs. The machine has no hardware
counters to confirm that.

## Options

Whole runs differed by 15% from noise alone. So each variant ran on every second node of one 32-node cluster,
and then on the other half. The ratio is the geometric mean of the two runs.

| Variant | CPU time at peak | Private memory, 64 nodes | Verdict |
| --- | --- | --- | --- |
| `4e75abb` | 1 | 382 MiB | |
| Code on huge pages | 0.92 | 397 MiB | Chosen |
| `SCHED_BATCH` | 0.97 | 405 MiB | Rejected: a small gain, and a waking node no longer preempts a scan |
| mimalloc 3.7 | 1.03 | 1,097 MiB | Rejected |
| mimalloc with a heap on huge pages | not compared | 1,982 MiB | Rejected |

The guess that a faster allocator would save its share of the profile was wrong.

The link driver now polls only the sources that woke it, and short inserts bind without a thread hand-off.
Neither was measured by itself. Small scans still change threads, because one expensive expression on the
thread that serves the links would take the node's links down. Link-time optimization was not tried.

64 nodes, alternating, three runs each. The later commits also have unrelated changes, including a ping
before a write to an idle replica.

| CPU time | `4e75abb` | After |
| --- | --- | --- |
| A query, for each node, idle time included | 3.1, 3.2, 2.9 ms | 2.8, 2.9, 2.8 ms (`8c69b63`) |
| A 30-row insert, over all nodes, above idle, logins included | 3.1, 3.1, 3.2 ms | 2.9, 3.1, 3.6 ms (`8c69b63`) |
| An idle node, each second | 2.3, 2.5, 2.5 ms | 2.2, 2.3, 2.1 ms (`8c69b63`) |
| 12 s of peak, all nodes | 19.0, 18.9, 19.1 s | 18.5, 19.8, 17.1 s (`002254a`) |

A busy node handles several messages in one wake-up. At ten times the peak rate a query cost each node 2.1 ms,
writes included. A large gain needs fewer messages: besides its data, a job sends a pin report, a release and a
completion over each link of its tree.

## Memory

After a burst and 12 s of peak, 64 nodes had 126 MiB of live allocations. Work moves between a dozen threads,
glibc gives each its own arena, and `malloc_trim` left most of their free memory in place. One run each:

| Setting | Private memory | After `malloc_trim` | CPU time |
| --- | --- | --- | --- |
| Default | 591 MiB | 506 MiB | 16.8 s |
| Fixed thresholds for trimming and mapping | 562 MiB | 483 MiB | 15.3 s |
| Two arenas (chosen) | 359 MiB | 290 MiB | 16.3 s |
| One arena | 300 MiB | 249 MiB | 14.9 s |

One arena was better here, but would make all computations of a node with many cores share one lock. That
cost was not measured.

## The line

A line of 640 nodes took 10 GiB when it became ready, and the mesh 2.8 GiB. At 128 nodes and 5,000 readings a node,
`mallinfo2` showed equal live memory (99 and 106 MiB), but 315 MiB of freed memory on the line and 135 MiB on the
mesh. The only large work before that point is the index build, in which a node merges the keys of its whole
subtree: a quarter of all nodes on average on a line. Nodes now trim their heap every 20 s, which took that line from
517 to 359 MiB. The peak during the build is unchanged. [baseline.md](../measurements/baseline.md) has the figures for 640 nodes.

The line's 28 s for a first query is latency. At 128 nodes, one round trip (`faults_per_cause`) takes 1.5 s, and the
first marginal or path query 5.0 s, before and after these changes. Five times the hops give 25 s.

## The rise since `faf4dea`

Clusters of 24 nodes ran at once on one machine, one for each build, so that they met the same noise. The cells have the CPU seconds of all
nodes in 15 s, as means of three runs.

| Build | Idle | Queries | Writes | Both |
| --- | --- | --- | --- | --- |
| `faf4dea` | 0.66 | 10.89 | 2.84 | 14.14 |
| `d0c88f3` | 0.98 | 11.94 | 3.33 | 15.84 |
| `5ea1b92` | 1.04 | 12.34 | 3.87 | 17.77 |
| `59bd03d` with link-time optimization | 0.90 | 10.97 | 3.57 | 15.72 |

The rise to `d0c88f3` is 12% here and has no single cause: 0.32 s is idle work, 0.73 s queries, 0.17 s writes, and 0.48 s appears only
when queries meet writes. Of the further 1.93 s to `5ea1b92`, 1.05 s are of that last kind, which is the search for pending keys. With registered
keys, one later run had 14.98 s for both, beside 14.23 s for `d0c88f3` and 15.99 s for `5ea1b92`.

Link-time optimization saves about a tenth, but a build takes 14.5 minutes instead of 6.4. Only the profile `dist` has it.

No other allocator was worth its memory:

| Allocator | CPU time, relative | Memory, MiB |
| --- | --- | --- |
| glibc (kept) | 1.000 | 447 |
| glibc with a larger thread cache | 0.992 | 973 |
| jemalloc | 0.997 | 826 |
| mimalloc | 1.000 | 1,239 |
| tcmalloc | 0.969 | 1,236 |

## The main thread's allocations, and timers

Under the screens, on 16 small nodes that coordinate nothing, the main thread had 72% of the CPU time, and its calls of the allocator 15%. The rest was flat again. An idle node woke 36 times a second, over half of
them for timers: Tokio wakes once more to move a deadline to the lowest level of its wheel.

Separate clusters differed by 5% from noise alone, so each variant again ran on alternate nodes of two clusters. A temporary build chose the variant at its start. The cells are ratios of CPU time, in runs of 15 s.

| Change | Idle | Writes | Reference mix at peak | Screens |
| --- | --- | --- | --- | --- |
| The main thread caches up to 2 MiB of freed blocks | 1.00 | 1.00 | 0.98 in four runs | 0.94, with 3% more memory |
| Periodic timers share deadlines that are multiples of 256 ms | 0.85, 0.86 | 0.98 | 0.98 to 0.99 | |
| The trace, over no recorder, no stored records and no probe for stalls | | | 1.004 to 1.024 in six runs; 1.016 on average | |

The trace adds nothing to a query's messages.

Three clusters of 16 nodes ran at once, on the fresh seed 25820. Cells are CPU seconds for 20 s of load. The last row includes other changes of the same hour.

| Build | Idle | Writes | Queries | Both, in four runs | Link bytes for both |
| --- | --- | --- | --- | --- | --- |
| `c8142634` | 0.79 | 2.59 | 5.91 | 30.1 | 14.9 MB |
| `58012e47` | 0.99 | 3.03 | 6.57 | 33.5 | 13.7 MB |
| With both changes | 0.92 | 2.99 | 6.30 | 31.8 | 13.6 MB |

The mix takes 1.06 times the CPU time of `c8142634`, down from 1.11, and the aim of 0.7 times that of `7d8482e` stays far off. No function of the project has over 2% by itself in these profiles, so the remaining rise has no known single cause.
A binary on a tmpfs measured differently from one on the disk, perhaps for lack of huge pages, so compare binaries from one file system.
