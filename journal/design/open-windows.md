# Windows that end now

## Problem

Every window of the full-size workload ended before its writes, so its queries skipped fences and the search for new keys. An operator's last hour ends now.
With that forced by a setting, 22% of the panels missed at the storm's onset and writes took 2.6 s, but the driver's machine had a load average of 67.

## Checking an answer that writes change

| Option | Decision |
| --- | --- |
| A further predicate that rejects the written rows, and that fences cannot evaluate | Rejected. No answer would depend on a write |
| Find the snapshot that gives the answer | Rejected. It has a free position on each of 640 homes |
| Delete the earlier scenarios' rows, so that the window needs no gap | Rejected. It changes the storage that is measured |
| **Two bounds for each group and value** | Built, for the 24 shapes that are monotonic and whose partial results add up. Top-k lists stay closed |

Both bounds are computed incrementally in the order of time. For 130,000 synthetic writes and 2,880 answers at full size, that took 95 s of CPU time.

## The driver

It had a thread for each statement in flight, and psycopg wakes each ten times a second. Event loops on libpq take 0.1 ms for a statement, and nothing while it waits. A connection takes 10 ms.
In the next storm at full size, with real open windows, the load average was 6 and no answerable panel missed. That run also had other changes, so the driver's share of the earlier misses is unknown.
The driver was still late for 5,749 statements, by up to 2.1 s. Nine in ten were writes, which need further connections when a fence blocks the earlier ones.

## Shorter fences

[A gap of one round trip between any two nodes is necessary](narrow-fences.md#why-some-writes-must-wait). Only its distribution among the nodes is free.

| Option | Decision |
| --- | --- |
| **Release a child once everything outside its subtree has pinned** | Kept. It takes the same messages and delays no query |
| Near ranks sleep until their report is due | Built in `276a2c62`, and reverted. It slows queries, and the simulation leaves out the CPU time that it would postpone |
| Pin when the subtree has reported | Not built. Most ranks are near the leaves, and would pin as early as they do now |
| One round of pins in each period, for all coordinators | Not built. The median write gains only if the period is over twice the fence, and queries would wait half a period |
| Narrow fences on candidates and for large loads | Not built. The first delay no write while the home is down, and an open window reads the second |

`cutwise-experiments peak BUNDLE 12 2 5 skip_unread_writes=off real_links` runs 640 simulated nodes, in which every query fences. The bundle is that of narrow-fences.md, with a prior model and
`--variant-factor 0.3`. Each cell is one run at five queries a second, with p50 and p99 in ms. The sleeps include the new release.

| | Queries | Writes | Writes without `real_links` | Writes with `flaps` |
| --- | --- | --- | --- | --- |
| Release from the root | 509, 1,028 | 113, 533 | 74, 383 | 119, 547 |
| **Release by branch** | 504, 902 | 111, 499 | 69, 381 | 114, 523 |
| Half of the sleep | 536, 1,045 | 69, 461 | | |
| The whole sleep | 549, 1,154 | 57, 408 | | |

At two queries a second, the whole sleep raised the median query from 534 to 613 ms.

I expected a quarter from the release, and it gave 2 to 7%. Probably a tree of shortest paths has two nearly equally deep branches, which wait for each other. It does solve the case that
[pin-order.md](pin-order.md) left open: with the coordinator behind a link of 600 ms, writes elsewhere take under 100 ms.

Every rank is released after the last pin, so all fences cover that instant. The simulation catches the planted fault `early-release`, which does not wait for a child's siblings.

## A stalling hub

A hub that stops for 700 ms advertises about a quarter of that as its delay, which no longer reached the threshold for early pins. The delay of an intermittent link now counts three times.
Each cell is one run on 48 processes of a busy machine, for two meshes.

| Median | Before | After |
| --- | --- | --- |
| Writes elsewhere | 53, 48 ms | **26, 26 ms** |
| Short queries | 0.42, 0.46 s | 0.50, 0.64 s |

## Overload

`cutwise-experiments load SEED 24 200000 [open] 200 400 800`, for the seeds 11737 and 12145. The cluster answers about 400 queries a second.

| Median write at | 200 a second | 400 | 800 |
| --- | --- | --- | --- |
| Closed windows | 68, 68 ms | 90, 93 ms | 96, 94 ms |
| Open windows | 339, 353 ms | 360, 407 ms | **384, 406 ms** |

The target of 250 ms is missed with open windows. A write waits for the slowest of the fences that it meets, and those overlap without a pause. The pin window keeps the time from growing with the load.

With `load 11421 128 2000000 screens analyst`, 50 equal screens at one coordinator took 1.2 times the link bytes of one. The operator's slowest query took 146 ms alone, 252 ms beside the analyst, and 247 ms with high priority.

## What stands in the way

- **The farthest node.** On the damaged mesh at full size, a header reached half of the nodes in 123 ms, 90% in 190 ms and the last in 405 ms. Every fence lasts twice the last time.
- **Node failures.** The storm's median write of 618 ms comes from six stalls of 3 to 5.7 s in 45 s, each at or 5 s after a node's failure or return. During the longest, other queries finished in a second,
  so few jobs held those fences, probably for a whole lease that the previous stall had lengthened. Five failures of nodes among 96 simulated ones, with flaps, stalled writes for about 2 s at most. A lease that ignores
  outliers would shorten it, but would expire more often under overload, and was not tried.
- **Aperiodic writes** take 31 ms in `cutwise-experiments writes`, and periodic ones 18 ms. [early-pings.md](early-pings.md) shows why the second round trip stays.
