# Comparing first runs with ClickHouse and PostgreSQL

## Problem

[The earlier comparison](past-runs.md#clickhouse-and-postgresql-before-010) timed repeated shapes of three classes, on 64 nodes of a machine with a load of 44
to 97. The target is about first runs, in every class, at 64 and 640 nodes. docs/benchmarks.md has the present method, and docs/performance.md the results.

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
