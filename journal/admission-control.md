# Admission and CPU scheduling under overload

## Problem

At ten times the peak rate on 64 machines, no query was refused and writes took 3.9 s. The only limit was
48 queries for each coordinator, and every computation had its own thread at once. On one core, the thread
that forwards pins and acknowledges writes was one of 80.

## What signals overload

A refusal at ordinary load is a miss, and queries also pile up at ordinary load: 30 in a burst, 25 behind a
silent crash, 50 behind a partition, and any number when 640 nodes share 8 cores.

| Option | Verdict |
| --- | --- |
| A limit on running ranks, or on latency | Not built. No value separates those cases from overload. |
| Link prices | Not built. They lag by seconds, and miss an overloaded core. |
| Permits from a leader | Not built. A round trip for each query, and a new point of failure. |
| A guaranteed rate, and the rank limit only above it | Chosen |

A header flag marks a query's first attempt, so each node drains its token bucket by the whole mesh's
queries without a message. Retries must not count, or frequent faults would look like demand. The limit for
each coordinator rose from 48 to 256, because 48 would refuse a busy control centre during a partition.
The values 480 a minute, 24 ranks and 1 s were chosen by calculation, and no others were tried.

## Scheduling computations

| Option | Verdict |
| --- | --- |
| A semaphore of one permit for each core | Not built. A write's 0.1 ms of work would wait behind a scan of 60 million rows. |
| A lower kernel priority for long computations | Not built. On a shared machine, other processes would starve them. |
| A multi-level feedback queue, with preemption where operators check for cancellation | Chosen |

A preempted computation may hold a lock that the running one needs. The waiter's level sinks while it
blocks, so the holder gets the core back. The partial cache, where that would be common, is not preempted.

## Measurements

Each run warmed the cluster with 45 queries, submitted 1,000 queries in 20 s with peak writes, and about 2 s
later began 16 s at the peak rate without writes. Links had 2 Mbit/s and 5 ms. The nodes shared three cores
of a machine with other work on it, and the versions alternated. No answer was wrong. Admission and scheduling
were not measured separately, and the later commits include changes to link scheduling and retries.

64 nodes and 12 million rows, where forwarding is the bottleneck:

| | `4e75abb` | `8c69b63` |
| --- | --- | --- |
| Refused | 315, 227, 279 | 428, 362, 400 |
| Median answer, s | 8.1, 7.3, 6.8 | 2.3, 2.4, 2.2 |
| Slowest answer, s | 28, 25, 26 | 5.7, 5.3, 6.1 |
| Write p50, s | 6.3, 6.1, 5.8 | 1.1, 1.1, 1.1 |
| Write p99, s | 22, 22, 20 | 7.5, 7.2, 5.0 |
| Slowest of the first 8 queries afterwards, s | 5.8, 6.0, 4.1 | 0.9, 0.7, 1.2 |
| Most threads of a node at the end | 159, 90, 118 | 34, 30, 31 |

16 nodes, each bound to one core, with 0.2 to 20 million readings each, where scans are the bottleneck:

| | `4e75abb` | `002254a` |
| --- | --- | --- |
| Refused | 216, 364 | 337, 361 |
| Median answer, s | 5.3, 7.3 | 0.74, 0.91 |
| Slowest answer, s | 20, 25 | 18, 17 |
| Write p50, s | 3.2, 5.4 | 0.12, 0.13 |
| Write p99, s | 18, 20 | 0.26, 0.34 |
| Peak memory of the largest process, MiB | 909, 952 | 443, 501 |
| Most threads of a node at the end | 212, 223 | 46, 46 |

The first run of the new code showed no gain: refusals took up to 39 s, although the queue's timeout is 1 s.
The driver opened 8 connections a node and the rest on demand, so on a starved machine queries waited for their
logins, before admission. It now opens connections in proportion to the rate. Logins themselves have no admission
control.

## Admission by cost

Counting queries let a node admit 48 s of backlog, and refuse 14 of 15 small queries.

| Change | Reason |
| --- | --- |
| Admit after planning, cheapest first, and count only ranks that cost no more | Links and cores serve short work first, so costlier queries hardly delay a small one |
| Each node bounds the measured CPU time of its waiting pipelines | Any coordinator adds to a node's backlog, and only that node knows it |
| A limit of 20 s that drops to 6 s once it is reached | One limit would either refuse a burst of 30 or recover slowly |
| A shape's cost is the time of its latest job | See below |

`benchmarks/generated/overload.py --rows 30000000` submits ten times the heavy queries that one core can serve,
for 20 s. Four nodes had one core each of an AMD EPYC. The versions alternated.

| | `faf4dea` | `dc5cf8e`: the first three changes |
| --- | --- | --- |
| Small queries refused, of 100 | no run ended within 85 s | 32, 24, 29 |
| Median small query, ms | | 31, 32, 32 |
| Last query's end after the load, s | | 4.4, 4.5, 4.4 |

The guess that predicted costs would separate the two kinds was wrong. The probable cause is that the planner
prices a scan without its pruning. The fourth change followed, in `a7e09f0`.

That change has one run, with a debug build and 6 million rows on 8 cores at a load average of 30. It failed:
92 of 100 small queries were refused, and the last query ended 15 s after the load. Probably a small job took
as long there as a heavy one had before the load, so that the classes met. The backlog also counts CPU time,
which understates the wait on a shared core. Raising a running rank's class with its age was not tried.

On idle machines, with release builds of `c48bcda` and `4d4be88` and 30 million rows, four runs refused none of 100 small
queries. Their p99 was 41 to 50 ms, and the last query ended 3.3 to 5.2 s after the load.

## Shapes that have never finished

An unmeasured shape counted as 2 ns a row, so all 100 queries of 0.8 s were admitted. A high default was not built, because it
would refuse bursts of scans that zone maps make cheap. Scans now report their progress, and the backlog extrapolates from it.
In one run of `overload.py --rows 30000000 --new-shape`, 73 of 774 heavy queries were answered and no small one was refused.
The small ones had a p99 of 55 ms, and the last query ended 2.9 s after the load. With 10 million rows and a compiler on the same
cores, 34 of 100 small queries were refused.

## Heavy queries of 80 ms

That was no effect of the compiler. With 10 million rows a heavy query takes 80 ms and a small one 30 ms, so their classes meet, and
a refused shape is never measured again. Each row includes the changes above it.

| `overload.py --new-shape` | Small queries refused, of 100 in each run |
| --- | --- |
| `5ea1b92`; the code before these changes | 20; 54 and 68 |
| A rank stops counting when it is far older than the waiting query's cost (`65f947a`) | 23, 29 |
| A shape costs at least the age of its oldest running job (`0bbd84e`) | 6, 17, 0, 0 |
| The faster of a shape's last two jobs counts (`f6fdcad`) | 0, 5, 0, 0, 0, 3 |

The small shape is new too, and its prediction ignores pruning, which probably explains the rest. With 30 million rows no run refused one.

## Open

Writes miss their target in the first table. A write waits for fences, and a fence lasts a round trip over
nodes that each wait for a core. Admitting excess queries only while pins are fast should help, but would
also refuse fast clients during every fault and on long lines. It was not tried.
