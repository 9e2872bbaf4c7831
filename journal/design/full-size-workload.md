# A full-size workload that no machine holds

## Problem

The 640-node benchmarks had about 2 million rows a node, partly padding. The customer's nodes have 2 to 60 million in each of three
tables: 34 billion rows, which no machine can generate, store or check. A run on 80 machines costs 11 core-hours a minute, so preparing
them must take about four minutes, and the machines can be given only one shell command at a time.

## The oracle

| Option | Why not, or what it costs |
| --- | --- |
| A centralized DuckDB | 34 billion rows. Not tried |
| Partials over each node's fragment | 2% of the keys are on two nodes, so every window, percentile and as-of join would need a second pass over their raw rows. Not built |
| Rollups that are independent of the literals, queried at the driver | Recent windows need raw rows, 30 million a day, and a day's rollup by meter has 455 million. Not built |
| **Shares by key, generated a second time** | Chosen. A row is a function of its key and number, so a share has all rows of some feeders wherever they are stored. For 42 of the 56 SQL shapes the partial is the query's own text |

A share of 3.3 million readings takes 2.3 s of CPU to generate and load, and 11.7 s for its 297 queries. The twelve window and percentile shapes take half of that with one set of
literals each. Scenarios need thousands of queries, so they reuse the literals and move each timestamp by under a millisecond. The text is new and the answer is the same.
That defeats a cache of whole results, but not one of partial aggregates by segment. Neither would other literals, because they change only the first segments.

Marginals are exact because the model's distributions sum to exactly 1, so only ancestors matter: 0.06 s each. Eliminating 80 million variables in exact arithmetic was out of reach.

## Preparation

For a node of 17 million rows a table, with release c8142634:

| Step | CPU time | Bytes |
| --- | --: | --: |
| Generate and write Parquet | 10.6 s | 305 MB |
| `cutwise seed`, for each copy | 18 s, or 340 ns a row | 217 MB |

The plan was to change `cutwise seed`, so that it encodes a fragment once for all its copies on a machine. These figures made that unnecessary: a machine's 24 copies
take 420 s of its 1,920. Seeding by the unchanged command also lets any release run the workload.

A fragment is stored up to three times, so the weight of a node includes its replicas. Swapping nodes between the parts of a minimum-cut partition brings every machine
within 1.1 times the mean, with 411 of the 1,100 links between machines. The machine with the most rows to generate took 394 s on eight cores that other
work shared, at a load average above 110, and 9.5 GB of disk at its peak.

Floating-point functions differ between processors, and a replica that differs in one bit is another history. The generator therefore uses only integers. Sizes and regions are stored in the bundle.

## Links

The nodes' own emulation has no loss and no outages, and the kernel at hand has no `netem`. A TCP proxy could only imitate loss by a delay, and the nodes detect
a proxy and change their behaviour. So each node gets a network namespace, and a relay carries its packets, between machines inside UDP. The relay is in C because it must handle
the packets of a whole small grid on one core; no Python version was measured.

## Storms

With 20% of an area's links down at random, some fragment usually has no reachable copy, and then no query of the whole grid is answerable. For seed 1 on 640 nodes, that
took 10 s of unrestricted faults, and lasted for 16 of the remaining 20 s. The schedule therefore keeps a copy reachable until its last quarter.

A first version repaired all faults when the load ended. In the restoration scenario, queries of the last 10 s then waited for the repair and succeeded, although all
earlier ones were refused. Repairs now follow 12 s later.
