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

## Measured costs, shares and the pin window

The guaranteed rate and the 24 ranks failed at full size: they refused 61% of the screens' panels on a nearly idle mesh. The levels of the CPU queue let each new heavy query overtake the
older ones, so that 14 of 16 timed out. Queries that waited for a fragment held slots. Roles had no isolation.

| Change | Reason |
| --- | --- |
| The completion message carries the greatest link or core time of a subtree, and the ratio to the prediction is kept by shape | A job's duration is mostly latency, and grows with the load that it should measure |
| Admission bounds the outstanding cost of each share | A count cannot tell 120 panels from 120 exports |
| A job stops counting after twice the work ahead of it, plus 1 s | It then waits for a fault, and not for capacity |
| A window of pinning jobs follows the pin time, as in TCP Vegas | Writes wait for pins. Their cost is control traffic and forwarding, which no job's cost shows on a shared machine. The idle time is measured, because lost packets make a computed one useless |
| Each coordinator takes a random part of the free window | All of them see a release at once |
| One fair queue for links and cores, with the share in the flow's identifier | No byte is added to a frame, and relays need no state of the job |

### The order alone does not finish heavy queries

The guess was that giving the oldest job a fixed part of the core would be enough. A model of one core refuted it. It has the screens (20% of the core), 0.9 queries a second of 0.1 to 0.9 s, 0.35 a
second of 1 to 4 s, a timeout of 25 s, and three runs of 120 s. Each heavy query reached the head of the queue just before its timeout.

| Order | Refusal | Heavy: answered, refused, timed out | Medium: answered of 321, p90 in s |
| --- | --- | --- | --- |
| Levels only | None | 31, 0, 97 | 318, 22 |
| The oldest gets two thirds beside long jobs | None | 51, 0, 77 | 301, 25 |
| Levels only | By summed CPU time | 52, 24, 52 | 305, 12 |
| Two thirds | The same | 70, 33, 25 | 292, 20 |
| Two thirds | Also by measured wait | 76, 51, 1 | 250, 8.5 |
| Always a fifth | The same | 72, 55, 1 | 272, 6.0 |
| **Two thirds beside jobs of half its size** | The same | 75, 52, 1 | 265, 6.8 |
| Levels by the true size after 320 ms | The same | 70, 55, 3 | 281, 5.6 |

The last needs sizes, which a new shape lacks. The model counted costs within a factor of 4 as similar, and the engine takes 2, to refuse fewer medium queries.

### Results

| Measurement | Before (`5bf324ca`) | After |
| --- | --- | --- |
| Full size, screens: refused panels | 2,748 of 4,500 (an earlier run) | None; p50 1.22 s, p99 2.2 s |
| Full size, peak: timeouts of 225 | 19 | None, together with faster operators |
| 24 processes: the operator's slowest of ten queries of 0.2 s beside an analyst's 32 sessions | 18.3 s | 0.47 and 0.52 s; 0.49 s with high priority |

The processes shared a machine at load averages of 40 to 100, which probably hides the gain of the priority. With a paused clock, a test requires under 2.5 and 1.5 times the lone time.

`cutwise-experiments load 1 24 200000 25 50 100 200 400 5` saturates links of a tenth of the usual rate with distinct small queries. It ran before the window's immediate decrease was limited to three times the target.

| Queries a second | Answered | Refused | p99 | Writes p50 |
| ---: | ---: | ---: | ---: | ---: |
| 25 | 200 | 0 | 0.33 s | 0.19 s |
| 50 | 400 | 0 | 5 s | 0.36 s |
| 100 | 800 | 0 | 0.94 s | 0.53 s |
| 200 | 871 | 729 | 5 s | 0.52 s |
| 400 | 868 | 2,332 | 6 s | 0.52 s |

At 2 Mbit/s, 24 simulated nodes answered 500 a second at a p99 of 0.11 s, and 12 nodes 1,000 a second, with writes at a median of 0.1 s.
640 simulated nodes (`load 1 640 2000000 100`) answered 100 distinct small queries a second at a p99 of 0.22 s, with writes at a median of 0.19 s. Simulated times exclude CPU time.

### Two corrections

In the storm at full size, about half of the queries were refused although they would have finished within seconds. One refusal lowered the limit to 1 s, so that each later burst of panels caused more.
While a link is down, a query now waits for 10 s, and a refusal lowers no limit.

A query of 3 s took a median of 37 s beside long transfers, instead of 6.6 s. The probable cause is the oldest flow's two thirds of a link, so links now give it a fifth only. Neither correction was measured.

## Open

- On links so slow that eight jobs lengthen the pins, the idle time is overestimated. Until it has risen, the window holds the rate at half of the capacity, as at 50 a second above.
- On 64 processes that starved for CPU, writes still took a median of 0.8 s at twice the saturating rate and 2.7 s at four times; the earlier code took 1.4 and 1.8 s. The first 128 jobs of an overload look like
  a burst, and the window then only halved once in a pin time. The immediate decrease and the samples of aborted pins followed, and were not measured on processes.
- A node does not know a statement's timeout, so it admits a query that cannot meet it.
