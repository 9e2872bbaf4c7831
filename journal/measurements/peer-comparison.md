# Comparing first runs with ClickHouse and PostgreSQL

## Problem

[The earlier comparison](past-runs.md#clickhouse-and-postgresql-before-010) timed repeated shapes of three classes, on 64 nodes of a machine with a load of 44
to 97. The target is about first runs, in every class, at 64 and 640 nodes. [A later comparison](peers-with-delay.md) replaced this one.

## Decisions

| Question | Choice | Alternative |
| --- | --- | --- |
| How to repeat a first run | A new cutwise cluster for each run. The peers stay up and are warmed. | A restart keeps indexes and model files. |
| Where a peer joins a pinned table | On that table's home, with the client connected over the mesh, or after fetching the selected keys | On the client's node, the pinned side would cross the links too. Copying the table to all nodes would remove the problem that is being measured. |
| Marginals | The peer only fetches the model, which bounds its time from below | Leaving the class out |
| Link delay | None, because the kernel had no `netem` | `--emulate-latency` delays only cutwise. |
| The order of the systems | One at a time | Alternating needs all three in memory. At 640 nodes, ClickHouse alone takes 24 GiB. |

## What went wrong

- New namespaces inherit the host's `arp_ignore`. With the value 1, no node reached its neighbours.
- `postgres_fdw` failed with `Too many open files` on 640 servers, until `max_files_per_process` was raised.
- In the first of two runs on 640 nodes, ClickHouse failed `load_of_postcode` with a socket timeout, which ended that run after 21 queries. The second run, which is the
  reported one, had no error. An error now counts as a miss of that plan.
- The large pinned tables shrink with the readings. At 50,000 readings on 64 nodes, a join of two of them moves 3 to 6 kB, so fixed costs decide it.
  The kernel's token bucket lets a peer send 3,100 bytes at once, whereas cutwise paces every frame.

## Caveats of the runs on `5ea1b92`

A single-threaded simulation shared the machine during most runs. It was stopped for the first 3 s of every timed query, for all three systems. A peer's longer queries are bound by their links.

The peers ran once on 640 nodes, because one run of PostgreSQL takes 12 minutes. cutwise ran three times, and the first run is the reported one. The medians
of all three are 0.31 s for load, 0.10 s for monitoring, 0.15 s for pinned, 0.21 s for path and 0.11 s for marginals.

Of the 39 shapes, 15 have no rewrite: six of the seven paths, five load shapes and four monitoring shapes.

## The results of `5ea1b92`

These are first runs of commit `5ea1b92`, beside ClickHouse 18.16.1 and PostgreSQL 18.6 with [queries rewritten in their favour](../../docs/benchmarks.md#other-systems).
That ClickHouse is Debian 12's package, which dates from 2018; a current release may do better. All nodes share one 8-core AMD EPYC virtual machine. Each has
50,000 to 100,000 readings (seed 48213), and links have 2 Mbit/s without delay. No query was a miss.

The cells have the median (and worst) seconds. The ratio is the median of cutwise over that of the better peer, and its target is 0.5.

| Nodes | Class | Queries | cutwise | ClickHouse | PostgreSQL | Ratio |
| --- | --- | --- | --- | --- | --- | --- |
| 64, three runs | Load | 15 | 0.026 (0.034) | 0.53 (1.09) | 4.02 (5.39) | 0.05 |
| | Monitoring | 15 | 0.013 (0.017) | 0.11 (0.22) | 0.12 (0.25) | 0.12 |
| | Pinned | 27 | 0.019 (0.069) | 0.17 (0.55) | 0.24 (2.38) | 0.12 |
| | Pinned, with larger tables | 27 | 0.025 (1.01) | 0.35 (17.6) | 1.53 (42.5) | 0.07 |
| | Path | 3 | 0.029 (0.031) | 0.33 (0.59) | 0.35 (0.66) | 0.09 |
| | Marginal | 12 | 0.018 (0.043) | 0.33 (0.62) | 1.59 (2.88) | 0.06 |
| 640, one run | Load | 5 | 0.32 (0.39) | 8.01 (10.5) | 44.0 (50.1) | 0.04 |
| | Monitoring | 5 | 0.12 (0.19) | 1.40 (1.62) | 1.71 (2.15) | 0.08 |
| | Pinned | 9 | 0.16 (0.76) | 1.95 (9.75) | 3.02 (23.8) | 0.08 |
| | Path | 1 | 0.24 | 4.13 | 5.29 | 0.06 |
| | Marginal | 4 | 0.11 (0.22) | 3.89 (3.94) | 17.7 (17.9) | 0.03 |
| | All | 24 | 0.16 (0.76) | 3.89 (10.5) | 5.70 (50.1) | 0.04 |

The peers send every node's rows to one server, whereas cutwise merges them at each hop. On 640 nodes, the median query puts 2 kB on its busiest link,
against 864 kB and 1,132 kB.

That advantage does not exist for the four shapes that read only pinned tables. Their ratios are 1.8 to 2.5 on 64 nodes, where each takes under 35 ms, and 0.4 to 1.4 on 640.
With the larger tables of `--readings 83333 --readings-per-meter 64`, they are 0.2 to 1.1.

Link delay would raise the ratios, and has not been measured for the peers. If only cutwise has 5 ms on each link (`--emulate-latency`), its ratios on 64 nodes are 0.28 for load,
1.24 for monitoring, 0.92 for pinned, 0.45 for path and 0.56 for marginal queries.
