# Benchmarks and tests of earlier commits

The complete tables behind the one-line results of the manual's [cluster](../../docs/performance.md#other-benchmarks), [operator](../../docs/performance-operators.md#other-benchmarks) and
[test](../../docs/testing.md#results) pages. Each names its commit. A figure in bold was worse than its target. [Past runs](past-runs.md) has still earlier ones.
The manual's tables [under faults](../../docs/performance.md#under-faults) are of `caf47268`.

## On 640 nodes

| Set-up | |
| --- | --- |
| Commit | `65c9943` |
| Mesh | 640 nodes, with links shaped to 2 Mbit/s and 5 ms |
| Machines | Ten 8-core AMD EPYC virtual machines with 64 nodes each, and another for the driver. Their speeds differ by up to a factor of two, and the network between them uses their cores. |
| Procedure | [`machines.py`](../../docs/benchmarks.md#on-several-machines). One run for each seed, on a new cluster, without `ANALYZE`. These seeds ran once before, on `46d2708`, which led to [one fix](../design/detours.md#the-cost-of-the-search). |

The targets are for one core a node. Here eight nodes share one, which lengthens large scans. The reference mix has its own set-up.

### Generated workloads

Each seed [draws its schema, data and 50 query shapes](../../docs/benchmarks.md#generated-workloads). The fact tables have about 2 million rows a node, and writes add join values
throughout. A query's *reference time* is that of a plain, good plan, computed from the data.

```sh
benchmarks/generated/run.py --seed 897366 --nodes 640 --rows 4000000 --rows-per-node 2000000 \
    --phases first new_literals --timeout 8 --cluster config/cluster.json
```

| First runs | Target | Seed 897366 | 123610, no `REFERENCES` | 239633, 32 tables |
| --- | --- | --- | --- | --- |
| Reference time under 1 s: p50 | 0.35 s | **0.50 s** | **0.55 s** | 0.31 s |
| The same: maximum | p99 1.5 s | **3.76 s** | **3.85 s** | **a timeout** |
| Latency over reference time: median | 1.2 | **1.58** | **1.52** | **1.51** |
| Above 3 times the reference time, of 50 | 0 | **5** | **9** | **7** |
| Misses | 0 | **1 timeout** | **1 timeout** | **1 timeout** |
| Over a later run with new literals: median | 1.2 | 1.09 | 1.09 | 1.03 |
| Above twice that run plus 0.3 s | 0 | **2 of 47** | **4 of 44** | **2 of 46** |
| Most attempts of an answer | 2 | 2 | 2 | 2 |
| Later runs with several attempts | 0 | **1** | **1** | **3** |
| Background work before them | | 63 s | 20 s | 49 s |

The timeout is 8 s beyond three times the reference time. Two of the three are joins on time between fragmented tables, whose plans put over 2 MB on one link.
Immediately after a restart of all nodes, the first runs of seed 239633 had the same p50 and the same timeout, and one took **six** attempts.
The generator [excluded](../../benchmarks/generated/README.md#what-a-seed-draws) four further queries.

### The reference mix

The [mix](../../docs/benchmarks.md#the-reference-mix) has 39 shapes. These are single runs of a release build of `46d2708` on 80 8-core machines, with seeds that nothing was
tuned on. Each of 640 nodes has its own core, whereas 1,000 nodes share the 640 cores. Each node has three tables of at least 2 million rows: readings, faults and
a factor model. The added faults are older than any query's time range. No query was a miss, and only writes to crashed nodes failed.

```sh
cutwise generate bundle --nodes 640 --seed 75299 --readings 2000000 --extra-rows 2000000 --queries 2500 --writes 400 -o bundle
cutwise bench --bundle bundle --cluster config --scenario shapes --write-rate 0.052
cutwise bench --bundle bundle --cluster config --scenario peak --duration 60 --skip-queries 150 --skip-writes 18
```

| Scenario | Target | 640 nodes | 1,000 nodes (seed 642667) |
| --- | --- | --- | --- |
| First runs (39 queries) | p50 0.35 s, p99 1.5 s | p50 0.24 s, **maximum 1.61 s** | p50 0.28 s, **maximum 2.90 s** |
| 30 queries at once | all within 5 s | 1.27 s | |
| Peak: 300 queries a minute (300 and 250 queries) | p50 0.25 s, p99 0.75 s | p50 0.248 s, p99 0.67 s | **p50 0.29 s, p99 0.94 s** |
| Writes at peak, 50 rows a second on each node | p99 250 ms | p50 20 ms, p99 215 ms | p50 20 ms, p99 227 ms |
| 1,500 queries a minute (500 queries) | p99 2 s | p50 0.27 s, p99 0.95 s; writes p99 295 ms | |
| 1% packet loss, 30 queries a minute (25 queries) | p99 1.5 s | p50 0.34 s, maximum 0.74 s | |
| Slowest query at peak after a silent crash of a hub | 2 s | 1.11 s | 1.65 s |
| Then of the node with the most readings | 2 s | 1.41 s | 1.92 s |
| Then of the home of the meter registry | 2 s | 0.87 s | 1.22 s |
| Then of the most central node | 2 s | **2.16 s** | **2.49 s** |

Crashed nodes stay down. The slowest first run joins all readings with the meter registry, which is on one node. The next takes 0.66 s, or 0.87 s on 1,000 nodes.
On `167cbc1`, the shapes took a median of 1.29 and at most 2.91 times their [bound in rounds](../../docs/performance.md#against-the-networks-bounds) (`--scenario rounds`).

| Work at peak on 640 nodes | Floor | Median |
| --- | --- | --- |
| One round trip to every node (`voltage_sags_per_quality`) | About 25 hops: 0.125 s | 0.19 s |
| A five-table join while writes add meters (`load_per_region`) | The same | 0.26 s (target 0.30 s) |

![Distribution of latency in each scenario](images/latency-by-scenario.svg)

![Median and maximum latency of each shape at peak](images/latency-by-shape.svg)

`benchmarks/plot_results.py` draws both from the driver's JSON output.

### TPC-H

```sh
scripts/check_tpch.py --placement independent --nodes 640 --scale-factor 1 --write-bundle tpch
benchmarks/generated/run.py --bundle tpch --phases first --cluster config/cluster.json
```

Orders and line items are beside their customers, and parts and suppliers are placed independently. Without writes,
all 22 first runs equal DuckDB's answers. The median takes 0.34 s, and the slowest, Q9, 1.64 s.

`scripts/with-postgres scripts/check_tpch.py --placement P` compares the rows with PostgreSQL's instead, also for
the placements `colocated` and `pinned`.

### Three linked faults

```sh
benchmarks/generated/linked_faults.py faults --seed 77301
benchmarks/generated/run.py --bundle faults --phases first --cluster config/cluster.json
```

Twelve queries search 13 million faults of ten years for three on linked sections, each within five minutes of the last and the first within a
given month. Without writes they take 0.20 to 0.26 s, and the target is 0.5 s.

## On 16 and 64 nodes

Eight [generated workloads](#generated-workloads) ran once each on commit `69cbe03`, each alone on one such machine, with every large node bound to one core.
Seeds 134023, 474035, 762214, 877495, 913877 and 922017 had 16 nodes, and 386109 and 400463 had 64. Nothing was tuned on them.

```sh
benchmarks/generated/run.py --seed 134023 --nodes 16 --timeout 8 --explain
```

| Figure | Target | Measured |
| --- | --- | --- |
| Misses among all 2,440 queries | 0 | **6 timeouts** of two shapes; no wrong answer |
| 400 first runs, over their reference time | median 1.2, p99 3 | **1.52, 6.2**; 38 are above 3 |
| The busiest node's CPU time over DuckDB's, where that is at least 0.1 s | median 0.5, maximum 2 | **median 1.36, p90 6.6** |
| 30 queries a minute with a reference time under 1 s | p99 2 s | **2.48 s** |
| Equivalent forms above 1.5 times the fastest plus 0.2 s | 0 | **13 of 1,197** |
| First runs with more than two attempts | 0 | **2 of 399**; one form took 7 |
| Runs with new literals and more than one attempt | 0 | **5 of 358** |
| First runs within a factor of 3 of the time that a later `EXPLAIN` predicts | 90% | 92% |
| Printed lower bounds above the measured rounds | 0 | 0 |

On seeds 474035 and 913877, the median first run took 1.59 times its reference time, and 11 of 100 were above 3. Release `d0c88f3` took
6.22 times, with 64 above 3, of which 7 timed out.

Background work took 16 to 59 s on five seeds. On these two and 400463, the driver detected no idle period and started after 300 s. In a rerun of
474035 with that symptom, the nodes were idle but for 1.2 kB/s on a link, near the driver's threshold of 2 kB/s.

## Against the network's bounds

These tables were replaced by runs of `41ad7b9b`, and for 640 nodes under "Rounds" of `aa008a06`. The reruns found two regressions. Two pinned tables of 2 million keys on the 64-node grid had gone from 1.56 to 2.20 times the bound,
which [joint routing](../design/concurrent-transfers.md) brought back to 1.67; on the mesh they went from 1.58 to 1.71. The band join with a key went from 136 rounds on `8021981c` to 186 on `41ad7b9b`.

### Rounds

`cargo run --release -p cutwise-experiments -- rounds 1 64 docs/images/rounds.svg` runs the real nodes in one process,
on 2 Mbit/s links of 5 ms, with a paused clock. So the rounds include headers and queueing but no CPU
time. Two minutes after the load, each query runs twice, and each answer is checked. The figures are of commit `5ea1b92`, with seed 1.

The queries are a star, paths of 3, 5 and 7 tables, a snowflake and a triangle. The bound is twice the
hops to the farthest home or, if larger, the entropy of the keys that must cross the minimum cut over
its capacity in both directions. The cells have the median and the greatest ratio of a first run's rounds to the
bound, and in parentheses the median of the second run.

| Topology | Fragments of 50 to 800 rows | Pinned tables of 1,000 rows | With two pinned tables of 2 million keys |
| --- | --- | --- | --- |
| Mesh, 640 nodes | 1.62, 1.67 (1.56) | 1.73, 1.81 (1.63) | 1.59, 1.61 (1.59) |
| Tree, 640 nodes | 1.41, 1.58 (1.39) | 1.73, 1.80 (1.62) | 1.45, 1.46 (1.45) |
| Grid, 640 nodes | 1.44, 1.49 (1.34) | 1.57, 1.71 (1.58) | 1.90, 1.97 (1.90) |
| Line, 640 nodes | 1.40, 1.41 (1.30) | 1.44, 1.45 (1.37) | 3.41, 3.45 (3.32) |
| Mesh, 64 nodes | 1.54, 1.65 (1.44) | 1.47, 1.72 (1.44) | 1.58, 1.58 (1.56) |
| Tree, 64 nodes | 1.55, 1.64 (1.44) | 1.53, 1.67 (1.49) | 1.42, 1.43 (1.42) |
| Grid, 64 nodes | 1.40, 1.54 (1.30) | 1.44, 1.74 (1.43) | 1.56, 1.58 (1.56) |
| Line, 64 nodes | 1.37, 1.48 (1.31) | 1.53, 1.58 (1.38) | 1.49, 1.51 (1.48) |

The target is a median of 1.5 and a maximum of 3. Of the 24 cells, 13 exceed that median, and the last one of the 640-node line also the maximum. There, the
two large tables are 506 hops apart. The travel time and the transfer time then add up, whereas the bound is only the larger of them.
In the whole last column, one direction also carries a second join column, which the bound leaves out.

A join of two pinned tables of 2 million random 32-bit keys (`cutwise-experiments cuts 1`) moves 3.42 MB
over the cut, half in each direction, and 1.09 times the entropy of one key set:

| Links in the cut | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| Seconds | 6.91 | 3.48 | 2.34 | 1.78 |

### Keys without locality

`cutwise-experiments shuffles 9041 640 mesh 5000` times first runs in the same simulation, with 5,000 and 1,000 rows on each of 640 nodes. The target is 200 rounds.

| Query | A plain count | Foreign-key join | `GROUP BY ... HAVING` | Window | Band join | Band join with a key of 200 values |
| --- | --- | --- | --- | --- | --- | --- |
| Rounds | 31 | 133 | 127 | 129 | 131 | 133 |

### Tree packing

`benchmarks/packing.py` merges vectors of random 60-bit values on real node processes, with links of
2 Mbit/s and 5 ms. This is one run of commit `167cbc1`, with all nodes on an idle 8-core AMD EPYC.

| Four nodes, 750 kB each | Known rounds | Measured rounds | Ratio |
| --- | --- | --- | --- |
| Line | 602 | 700 | 1.16 |
| Ring | 302 | 361 | 1.20 |
| Clique | 201 | 244 | 1.21 |

| 30 queries at once, 32 nodes, 150 kB each | Time | Busiest link over the optimum |
| --- | --- | --- |
| Packed trees | 9.1 s | 1.02 |
| Shortest-path trees | 14.2 s | 1.50 |

Small queries beside the packed burst had a p99 of 0.20 s.

## Other benchmarks

These ran with all nodes on one 8-core machine, and links of 2 Mbit/s and 5 ms. Each script describes its workload. The last column has the
commit that was measured or that recorded the result, and the [journal](past-runs.md#single-features-at-5ea1b92) has the complete tables.

| Subject | Result | Command | Commit |
| --- | --- | --- | --- |
| Twelve unaffordable queries on 8 nodes of 10 million rows and one core each | All are refused. **Four take over 2 s**, and a chain of joins 14 s. Small queries beside them have a p99 of 0.18 s. | `benchmarks/generated/unaffordable.py` | `69cbe03` |
| 40 analysts' questions in 117 equivalent forms | All are exact, with a median of 0.12 s and a maximum of 1.28 s. **[Five](../design/equivalent-sql.md#forms-that-are-still-slow)** take over 1.5 times as long as their fastest form plus 0.2 s. | `benchmarks/generated/analyst_forms.py --seed 93021`, then `run.py --bundle DIRECTORY --phases forms` | `69cbe03` |
| 640 nodes on the eight cores | First runs have a median of 0.35 s, but 30 queries at once take 10.8 s, and 35 of 120 miss at peak. [Earlier commits](baseline.md) were faster under this overload. | `benchmarks/reference.sh 640 50000 --scenario shapes,steady,burst,peak --duration 24 --timeout 30` | `bf636da` |
| Writes beside five full-size queries a second, on 640 simulated nodes | p50 17 ms and p99 53 ms, or 21 and 194 ms with cellular links, which is their time without queries. **If the queries can read the new rows, they take 18 and 159 ms, or 82 and 392 ms.** | `cutwise-experiments peak BUNDLE 15 0 5` ([bundle](../design/narrow-fences.md#measurements)) | `5a318086` |
| 64 connections that insert 30 rows each on one simulated home | 24,600 rows a second at a median of 76 ms. With links of 40 ms, 17,500 at 105 ms. | `cutwise-experiments writes 1 12` | `5a318086` |
| [Snapshots](../design/retained-snapshots.md#measurements) of 8 million rows on 24 nodes | Creating a restore point takes 0.33 s. A query of 0.07 s takes as long on a snapshot, and 0.14 s if it takes one. Undoing a `DELETE` of 2.7 million rows takes 11 s. | `run.py --scenario back_office --only restore_points` has the statements | `44cd6acc` |
| [Backing up](../design/grid-backup.md#measurements) those rows | 70 s, and 2.0 s without changes. A restore takes 112 s. | `cutwise backup`, `cutwise restore` | `7ab1a555` |
| Loading a million CSV rows | 15.5 s, which uses 91% of the link to the replica | `scripts/measure_transfer.py cutwise cluster.json 1000 1000000` | `fa539a7` |
| Changing a random 10% of 60 million rows | `DELETE` takes 18 s and `UPDATE` 114 s. Beside them, the slowest insert takes 0.83 s and the slowest query 0.39 s. | `benchmarks/links/large_writes.py` | `d76ee77` |
| [Control-room statements](../design/control-room.md#times-on-small-and-large-inputs) on 64 nodes | Inserting 1,000 rows takes 0.03 s on the connected node, and 0.33 s on a home ten hops away. A query of the readable nodes takes at most 2.1 s during an outage. | `benchmarks/control_room.py` | `9f2cc84` |
| A link at half its configured rate, with 1% loss | The median insert beside a bulk load takes 0.12 s. | `benchmarks/links/slow_link.py target/debug/cutwise` | `d8c5a88` |
| The first join on 2 million keys of each of 16 nodes | 0.5 to 1.2 s, on clustered or random keys, after the load, a crash, a restart or a blackout. The second takes 0.4 to 0.9 s. | `benchmarks/generated/first_join.py --columns clustered random` | `5726bf8` |
| Adding and deleting 20,000 join keys a second on 16 nodes | The median node uses 4% of a core, and the busiest 7%. A join takes 0.13 s instead of 0.09 s. With random keys, the busiest uses 23%, and after the first minute a join takes 1.0 s instead of 0.4 s. | `benchmarks/generated/key_churn.py` | `259459b` |
| `marginals` on 60 million rows of one node | On a random tree, beside other work, the first query takes 28 s of CPU time. One after a write takes 0.02 s, one of a view that changes a factor 0.03 s, and one after a restart 0.06 s. | `benchmarks/generated/marginals.py --shapes tree --seed 18999` | `379232b9` |
| `marginals` on binary lattices of 48 columns | Beside other work, width 18 takes 0.9 s on one node and 1.3 s on 40, where a sweep in numpy's doubles takes 0.55 s. Width 22 takes 16 and 23 s of CPU time, and that sweep 25 s. | `benchmarks/generated/lattices.py --seed 18999` | `379232b9` |
| `marginals` under 100 scattered updates a second | On those 60 million rows, the median of 74 queries is 0.07 s, and the slowest takes 0.41 s. | `benchmarks/generated/marginals.py --shapes tree --update-seconds 150` | `ec1e0d0e` |

## Operators

Unless a section says otherwise, figures are single runs of `3e2f005` on an 8-core AMD EPYC virtual machine, with at most two
benchmarks at once on separate cores. Its host was shared, and the same case varied by up to 2x. A node has one core, and
DuckDB 2.0.1 one thread and its data in memory. Every answer is checked. The scripts need `pip install duckdb 'psycopg[binary]'`.

### Against DuckDB

| Workload | Command under `benchmarks` | Median CPU time over DuckDB's | Slower than DuckDB |
| --- | --- | --- | --- |
| 60 ordinary statements on 60 million readings, each after a restart | `scan/compare_statements.py` | 0.39 | Exact numeric division 5.4, filtered extremes 1.4, and three more at most 1.03 |
| The same on 6 million | `scan/compare_statements.py --row-count 6000000` | 0.40 | Exact numeric division 6.7, and five more at most 1.5 |
| Scalar functions on few distinct values, medians of three runs | `scan/compare_functions.py` | 0.01 to 0.90 in 11 families, 2.9 for numeric division | Up to 5.2 where exact numerics differ in scale; otherwise up to 1.1 |
| The same on distinct values | | 0.03 to 1.5, and 5.8 | Up to 8.0 for exact numerics, and 3.8 for texts, which are decompressed first |
| First runs of generated joins, the busiest of 16 nodes, three runs | `generated/run.py --seed 88120 --rows 10000000 --phases first` | 0.52 to 0.59 | p90 1.9 to 2.1, worst 4.0 |
| The same on a seed that was not profiled | `--seed 51724` | 0.94 | p90 2.0, worst 4.6 |

These runs predate the exact sums in machine words, which [the first runs](../../docs/performance-operators.md#first-runs-against-duckdb-and-clickhouse) measure.

No statement is refused. From 6 to 60 million rows, 54 statements grow at most 12x, and the other six up to 15.8x.

#### New literals

`benchmarks/scan/compare_duckdb.py --restart-count 2` joins 60 million readings with 5,000 meters, filters both, and sums by
region over about 90% of the history. New time or key literals reuse [cached partial aggregates](../../docs/operators.md#cached-partial-aggregates).
Each cell has the median (and worst) CPU milliseconds of eight, two and six samples.

| Key | Measure | DuckDB | After a restart | New literals |
| --- | --- | --- | --- | --- |
| Dense integer | Decimal | 901 (1,043) | 237 (238) | 12 (34) |
| Dense integer | Double | 892 (963) | 699 (745) | 27 (57) |
| Sparse integer | Decimal | 1,129 (1,526) | 335 (384) | 20 (43) |
| Sparse integer | Double | 1,554 (1,729) | 790 (887) | 32 (33) |
| Text | Decimal | 2,852 (3,157) | 318 (333) | 21 (32) |
| Text | Double | 2,117 (2,962) | 505 (616) | 48 (51) |
| Dense integer | Decimal, by week | 1,034 (2,090) | 403 (420) | 37 (61) |
| Dense integer | Decimal, above a new threshold | 625 (895) | 252 (327) | 339 (404) |

### Key lookups

`benchmarks/scan/key_lookups.py` uses 20 million rows with random keys. These are milliseconds of CPU on the home.

| Statement | First time | With its [key index](../../docs/operators.md#key-indexes) |
| --- | --: | --: |
| Insert with a text primary key, after the load | 2.6 | 2.3 |
| The same after a restart | 13.5 | 2.7 |
| Insert of 30 rows | 4.7 | 3.5 |
| `=` on that key | 3.3 | 2.6 |
| `IN` with 10 keys | 10.1 | 10.4 |
| Join with 10 keys | 7.5 | 7.0 |
| `=` on another column, of integers | 53 | 2.3 |
| `=` on two integer columns | 62 | 3.0 |

### Distance to the rooflines

```sh
cargo run --release -p cutwise-operators --example scan_roofline 2097152
cargo run --release -p cutwise-operators --example operator_roofline
```

A roofline is a plain loop over uncompressed arrays. The operators decode segments.

| Roofline | ns a row | Operator, ns a row |
| --- | --: | --- |
| Sum of an array | 0.27 | Decimal sum 0.52 |
| `sums[key] += amount`, 5,000 keys | 0.94 | Decimals by a dense key 2.6, by a text 2.5, by a sparse key 4.9; exact doubles 6.0, their products 11.3 |
| Join of all rows | 1.2 | Integer key 6.1, text key 6.8 |
| First row of each key | 2.2 | Integer key 11.4, text key 5.8 |
| Sort of 64-bit keys | 26 | Within partitions 33, all rows 39, for medians 43 |

The example `encoding_sizes` of `cutwise-encoding` measures messages. One of 5,000 random keys out of 5 million takes 7,198 bytes,
161 µs to encode and 19 µs to decode. As texts such as `meter_0012345`, it takes 7,221 bytes, 1,787 µs and 74 µs.

### The message pass

```sh
cargo run --release -p cutwise-operators --example message_pass 35000000 200000
```

One thread finds a weight by one key and aggregates by another, over 35 million rows in newly opened segments of one bulk
load. Each side has 200,000 keys. A run reports the fastest of three passes, and a cell the median (and worst) of three runs.
The last column is one run on segments that [share no dictionary](../../crates/segment/README.md#column-formats), as after many small inserts.

| CPU nanoseconds a row | Count | Sum of products | Maximum | Existence | Count, 100,000 keys | Count, separate dictionaries |
| --- | --: | --: | --: | --: | --: | --: |
| Roofline | 3.8 (4.2) | 3.7 (4.3) | 4.3 (4.9) | 2.8 (3.0) | 2.1 (2.2) | 3.0 |
| Dense integers | 6.4 (7.4) | 8.9 (9.2) | 4.7 (8.2) | 1.6 (1.8) | 3.8 (6.8) | 3.9 |
| Random 64-bit integers | 5.6 (9.7) | 6.6 (11.0) | 6.1 (10.5) | 4.0 (5.8) | 7.6 (8.9) | 12.3 |
| Two dense integers | 5.2 (8.6) | 6.1 (9.2) | 5.8 (8.2) | 3.7 (3.9) | 4.9 (8.3) | 8.3 |
| Texts such as `meter_17` | 6.5 (7.7) | 6.0 (6.9) | 5.6 (5.9) | 3.7 (3.8) | 4.5 (8.9) | 14.6 |
| 16 random hexadecimal digits | 7.5 (8.2) | 9.1 (9.3) | 8.7 (11.0) | 6.2 (8.3) | 5.1 (7.8) | 22.1 |

`benchmarks/generated/path_join.py --directory DIR --aggregates count` joins a path of four such tables with 200,000 dense
keys a column. They are pinned to four of eight nodes on that machine, each with one core, behind cuts of two links of
2 Mbit/s and 5 ms. The first grouped count takes 3.6 to 3.8 s (six runs of `f6fdcad`), of which its three messages take about 2.9 s.

### Joins on time

`benchmarks/scan/compare_range_joins.py` finds the state of each of 20 million readings among 2 million, on one core of an
AMD EPYC virtual machine. The figures are CPU time over that of DuckDB 2.0.1's `ASOF JOIN` on one thread, which took 6.0 to
7.7 s. They are three runs of `f6fdcad`, beside up to three other benchmarks. A period takes 63 to 82 ns a reading, of which the scan takes 4.

| Spelling | In time order | `--shuffle` |
| --- | --- | --- |
| A period | 0.19 to 0.26 | 0.20 to 0.22 |
| `BETWEEN` | 0.22 to 0.27 | 0.21 to 0.22 |
| `ORDER BY ... LIMIT 1` | 0.26 to 0.38 | 0.28 to 0.35 |
| `max` | 0.31 to 0.37 | 0.29 to 0.34 |
| `NOT EXISTS` | 0.32 to 0.40 | 0.30 to 0.35 |

### The memory limit

`benchmarks/generated/memory_limit.py` samples a node's anonymous memory (one run of `f6fdcad`).

| `--memory-limit-mib` | 256 | 2048 |
| --- | --- | --- |
| 40 aggregates, windows, joins and sorts of 6 million rows at once, all answered | 14 s, 256 MiB | 10 s, 994 MiB |
| A join on 3 million text keys | 255 MiB | 679 MiB |
| Seven statements that fit no memory | at most 190 MiB | at most 1,708 MiB |
| CPU use a second after each of five cancellations | at most 3% of a core | 0% |

## Tests

On commit `69cbe03`, no answer is wrong in 106,038 queries (first seeds 1119433723, 1338508983 and 1693250899), or in 31,507 with
`--force-spilling --force-replanning` (2210148737). However, 38 of them fail where PostgreSQL answers. Two are refused for memory (`53200`),
and 36 overflow (`22008`, `22003`) in a row or subquery that PostgreSQL skips.

On commit `58806ff0`, none of the 20,016 seeds from 740,000,000 breaks a promise. They have about 79,000 faults. The 360 seeds from 741,000,000 also pass with each of the schedules `new-keys`, `shared-runs`, `job-groups`,
`narrow-fences`, `snapshots`, `replicated-tables`, `absent-node` and `distributed-writes`. On `1752c9a`, one of the 6,250 from 420,000,000 fails: [an added node does not join](../../docs/known-issues.md).

"All queries" below includes those that were sent to a dead node or need the other side of a partition. A statement is *required* if its node is up
and reaches the copies that it needs. Each column is one run with seed 1, on links of 2 Mbit/s and 5 ms.

Each of 64 nodes had a virtual machine with one core, and power losses dropped unsynced writes. All clients ran in one process on another, busy machine,
so the latencies are upper bounds. Commit `a586beb` adds to `46d2708` only fixes of detours, witnesses, a panic in the planner and a notice.

| Measure | `churn` | `lifecycle` | `blackout` | `partition` | `analytics` |
| --- | --- | --- | --- | --- | --- |
| Commit | `a586beb` | `46d2708` | `46d2708` | `46d2708` | `46d2708` |
| Faults | 225 | 83 | 4 | 2 | 21 |
| Lost writes | 0 of 51,600 | 0 of 40,248 | 0 of 20,113 | 0 of 18,098 | 0 of 50,831 |
| Wrong, stale or partial answers | 0 of 1,911 | 0 of 1,744 | 0 of 687 | 0 of 661 | 0 of 1,392 |
| All queries that succeeded, apart from the overload | 93.7% of 2,040 | 95.5% of 1,680 | 90.9% of 756 | 50.9% of 1,298 | 96.5% of 1,443 |
| Required queries of the readable nodes that succeeded | 304 of 307 | 263 of 263 | 58 of 58 | 159 of 159 | 227 of 227 |
| Other required queries, likewise | 1,369 of 1,376 | 1,057 of 1,060 | 288 of 288 | 270 of 270 | 864 of 866 |
| Their median and p99 | 0.54 s, 8.0 s | 0.54 s, 3.6 s | 0.45 s, 0.95 s | 0.25 s, 1.2 s | 0.51 s, 2.9 s |
| Required writes that succeeded, local and routed | 47,371 of 47,433 | 37,557 of 37,563 | 10,048 of 10,048 | 17,489 of 17,519 | 49,202 of 49,207 |
| Violated claims | None | **`access`**, once | None | None | None |

That violation denied a valid statement after a login. [Its cause](../bugs/access-control.md#k49-a-login-that-raced-its-role-was-locked-out) is fixed.
