# Replicated tables

## The problem

With three of 24 nodes paused, the home of the tariffs was cut off. A revenue query was refused on the side that had 18 nodes, because of one small table.
A copy in every fragment is no remedy: each join must add `t.cutwise_node = m.cutwise_node`, or revenue is 24 times too high.

[The manual](../../docs/replicated-tables.md) has the protocol. Only the chosen design was built; the figures of the others are calculated.

## Where the rows live

| Option | Why not |
| --- | --- |
| Rows inside the catalog | Each hop of the flood receives a whole change before it offers it, and a rank waits for its job's catalog version. 770 KB would stall every query for 3 s a hop, or 45 s on 15 hops. Every node would also rewrite all rows at each seal, and each voter at each log entry |
| A fragment with 640 replicas | Its home would be the single point of failure again |
| **Immutable files, which the catalog lists** | Chosen. The catalog change has about 100 bytes, and the file is on every reachable node before it |

A file that no catalog lists may belong to a proposal that commits hours later, after a blackout. So no timeout may delete it. Its name has the writer's catalog version,
and a node removes it only after the catalog has raised the least version that it accepts.

## How a read knows that its version is current

| Option | Why not |
| --- | --- |
| The highest catalog version in the pin reports | It proves nothing on a minority side, or for a query that pins one fragment or none |
| A quorum read in every query | It adds a round trip to the leader and one among the voters to a 0.17 s query, for a table that changes daily |
| Commit, then wait for all nodes or their leases | Between the commit and its arrival, one query can read the new version and a later one the old. Blocking reads meanwhile would stall them for a whole lease whenever a node is down |
| **End the leases before the commit** | Chosen. While the write window is open, reads ask the voters. Nothing blocks, and a commit is acknowledged at once |

The version is chosen before the pins and confirmed after them. A check before the pins alone would let a query miss a write of the table and read a later write of a fragment.
The cost is that a commit during a query's pins makes it run again. Each write therefore waits up to 1.5 s for the unconfirmed reads on each node, so a series of writes cannot starve them.

The planner sees a table on the coordinator alone, so every strategy counts each row once. Only a broadcast or a gather of deterministic operators over such scans is replaced by a local copy.

## Measurements

`cutwise-experiments replicated 1 640`: 640 simulated nodes, links of 2 Mbit/s and 5 ms, no CPU time. Each node has 200 meters with random tariffs out of 5,000. Two nodes repeat the join beside each write.

| Statement | Time | Slowest join beside it |
| --- | ---: | ---: |
| First join with a pinned table, whose slices were prepared in the background | 0.19 s | |
| First join with the replicated table | 0.17 s | |
| Update one row, closed window | 0.81 s | 0.69 s |
| Update one row, open window | 1.01 s | 0.68 s |
| The same with a node down: closed, open | 4.98 s, 1.00 s | 0.69 s |
| Insert 100,000 rows, about 730 KB | 4.25 s; one link needs 2.9 s | 0.72 s |

On 24 processes of a busy machine (`run.py --scenario back_office --only replicated_tables`), one row took 0.22 s and 100,000 rows 3.6 s. The slowest join beside them took 0.40 s, against 0.16 s before.

The join gains little over a pinned table whose lookup slices are warm. The gain is availability, and a time that does not depend on that cache.
A join beside a write takes four times as long, although it waits for no rows: it asks the voters, and may run twice.

## What the checks found

500 seeds of `--schedule replicated-tables` found no violation. Two reported an unknown table, because the simulated client connected to an empty node before it had a catalog, which the server does not allow.
At first, about half of that schedule's transactions with both replicated and other rows failed with `40001`. They now repeat their staging after a concurrent write; the remaining share was not measured.

11,441 generated queries, a third of whose scenarios had replicated tables, gave no answer that differs from PostgreSQL's.
