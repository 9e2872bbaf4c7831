# Latency of the reference mix at peak

## Problem

On 640 nodes, the peak had a p99 of 1.45 s against a target of 0.75 s, and its writes 382 ms against 263 ms on `d0c88f3`. One
first run took 4 s.

Unless noted, the figures are single runs on ten 8-core machines with eight nodes bound to each core, with links of 2 Mbit/s and 5 ms and at least
2 million readings a node. Every answer was checked. Runs of one build differ by up to a quarter.

## Writes

A write waits for a fence, which lasts a round trip over all nodes. The machines were only 27% busy, but a query starts the scans of
64 nodes at once, and the thread that forwards the pins then waited for a time slice at each hop.

| Build and scheduling of the network thread | Write p99 | Query p50 |
| --- | --- | --- |
| `d0c88f3` | 265 ms | 0.36 s |
| `5ea1b92` | 414, 328 ms | 0.35, 0.32 s |
| The same without sizing passes | 343 ms | 0.32 s |
| The same with a time slice of 0.3 ms | 310 ms | 0.31 s |
| That slice and a nice value of -10 (chosen) | 247 ms | 0.31 s |

The priority compensates for the regression, but the change that caused it was not found; sizing passes were a wrong guess. It
[remains](../measurements/baseline.md) where nodes share cores without being bound to one. Lowering the priority of computations would need no privilege,
but other processes could then starve them; it was not built.

## Overload

Ten times the peak rate saturates the eight cores of 64 nodes already on `d0c88f3`, so any added CPU time becomes refusals. Two
additions mattered: the search for pending keys ([node-cpu.md](node-cpu.md#the-rise-since-faf4dea)), and a feedback loop. A
search of over 7.5 ms started a sizing pass. Under load nearly every search took that long, and admission counted the second job too. The
delay now grows with the node's running ranks.

The priority of the network thread made it worse, because 64 such threads preempt each other and starve the computations. These are means over
ten machines, each of which ran all rows in a rotated order. Their speeds differ by a factor of two.

| Build, before the fix of the sizing pass | Refused of 1,000 | Range |
| --- | --- | --- |
| `d0c88f3` | 6 | 0 to 31 |
| Default scheduling | 36 | 0 to 103 |
| A nice value lower by 4 | 43 | 0 to 96 |
| Lower by 10 | 51 | 0 to 120 |
| That and the time slice of 0.3 ms | 121 | 10 to 228 |

With the last row's scheduling, a later build with the fix of the sizing pass took the mean of seven machines from 145 to 48. A node now raises the
priority only if it has one core. Then `bf636da` refused nothing on nine of the ten machines and 42 on one; alternating with it, `d0c88f3` refused
nothing on eight, and 3 and 9. The median p50 is 0.35 s against 0.31 s. Writes remain slower there: their p99 is 0.48 s against 0.34 s.

## The slowest scan

`daily_load_per_substation` took 400 ms on the largest fragment. The planner priced sums by meter and day as one large hash
table, and so joined every reading. The join's loop over repeated keys took 38% of the samples although few keys repeated. With both fixed, that fragment takes 207 ms
at first and 33 to 76 ms later, and the median on four nodes went from 0.40 to 0.12 s. The two changes were not timed apart.

## Placement on machines

A packet between two machines takes about 1 ms more than the emulated 5 ms. `machines.py` now partitions the mesh by Kernighan-Lin,
which leaves 327 of 1,100 links between 80 machines instead of 958, and 156 between ten instead of 432. On ten, the p50 at peak went
from 0.30 to 0.28 s. That is a more faithful emulation, not a faster engine.

## Lookups

| Query | Change | Before | After |
| --- | --- | --- | --- |
| `debt_per_meter_model`, first run | One node may look up its keys, in up to eight requests that overlap their responses | 1.32 s | 0.58, 0.55 s (another seed) |
| `load_per_meter_model`, first run | A replica with the announced version serves the nodes behind it | 3.63 s | 1.59 s |

The first query sent 57,000 keys with their sums, 182 kB over a bridge. The sums are incompressible, so they now stay, and the other
table's values come back by position while keys are still leaving.

- Pricing that lookup as a setup, like the slices of fragments, hid its bytes from `EXPLAIN` and from the sizing pass, and displaced
  the join in both directions. It is now an ordinary transfer, and the cache is a bonus that the planner ignores.
- `byte-dominated-queries.md` rejected reads from a replica, because they wait 0.5 s after a write. A lookup need not wait: the home
  pins, and the replica only compares the digest of its rows with the home's.

## With a core for each node

[docs/performance.md](../measurements/earlier-benchmarks.md#the-reference-mix) has the run of `46d2708` on 80 machines. Its gain over `167cbc1` mixes
code and hardware: with eight nodes a core, the last build before it had a peak p50 of 0.30 s, a p99 of 1.21 s and a write p99 of 209 ms.

Two targets are missed on 640 nodes:

- **The first `load_per_meter_model`, 1.61 s.** Every node fetches its slice of the meter registry from the home or a replica. More sources were not built.
- **A crash of the most central node, 2.16 s for one of 360 queries.** On 1,000 nodes, the slowest query lost 1.0 s until its attempt failed. Its second
  attempt took 1.4 s, beside the other repeated queries. That node should be the leader, whose directory is then missing; this was not isolated.

With eight nodes a core, the same four crashes delayed queries by up to 11.4 s in one run and 3.7 s in its repetition. The first began with
eight large scans within 1.4 s, while two machines lost 10 to 23% of their time to the host.

Not timed by themselves: the TCP retransmission timeout of 50 ms, the sections of a model on its first replica, and fewer allocations in the mailbox.
