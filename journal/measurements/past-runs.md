# Past runs

Measurements of earlier commits that belong to no single decision. `docs/performance.md` has the current ones, and [earlier benchmarks](earlier-benchmarks.md) those in between.

## Holder index builds

`python3 benchmarks/generated/first_join.py --set 'cutwise.content_cache = off'` joins two tables with 2 million keys on each
of 16 nodes, over links of 2 Mbit/s. These are seconds in three runs of `c48bcda`, each beside one of version 0.1.0. The nodes
shared 8 cores of an AMD EPYC virtual machine. Both starts ran `ANALYZE`, which builds none of these indexes.

| Keys | First join | Second join | After a restart of all nodes | The same in 0.1.0 |
| --- | --- | --- | --- | --- |
| Clustered by node | 3.0 to 4.7 | 0.56 to 0.69 | 0.45 to 0.67 | 4.5 to 4.8 |
| Random | 39 to 40 | 0.97 to 1.23 | 0.94 to 1.16 | 36 to 41 |

The first join on random keys is bound by the links: it takes 3.4 to 4.2 s of CPU on the busiest node, and the index 18 MB on each.
With over 20 such nodes, the keys exceed the limit.

## The reference mix on `4d4be88` and 0.1.0

The two were compared by
`benchmarks/reference.sh 64 200000 --scenario shapes,peak --duration 40`, with 64 nodes on an idle 8-core machine. Each
of the seeds 9310, 9312 and 9313 had its own machine, which ran both versions once.

| At peak, in seconds | 0.1.0 | `4d4be88` |
| --- | --- | --- |
| Query p50 | 0.172, 0.193, 0.191 | 0.173, 0.196, 0.196 |
| Query p99 | 0.362, 0.485, 0.412 | 0.364, 0.490, 0.458 |
| Write p99 | 0.131, 0.168, 0.161 | 0.127, 0.170, 0.164 |
| CPU time of all nodes | 72, 79, 71 | 81, 91, 85 |

## All nodes on one machine

```sh
SEED=4173 KIND=mesh taskset -c 0-7 benchmarks/reference.sh 640 50000 \
    --scenario shapes,steady,burst,peak --duration 24 --timeout 30
```

This runs 640 nodes with 46 million rows, and links of 2 Mbit/s and 5 ms, on 8 cores of an AMD EPYC. In
three runs of commit `1d07e9a`, every answer was exact and no statement timed out.

| Figure | Range |
| --- | --- |
| Time and memory until ready | 11 to 15 s, 2.6 GiB |
| First query of each of the 39 shapes | median 0.27 to 0.31 s, maximum 1.32 to 1.64 s |
| 30 queries a minute (12 queries) | median 0.36 to 0.42 s, maximum 0.64 to 0.81 s |
| Writes beside them | median 26 to 27 ms, p99 221 to 284 ms |
| 30 queries at once | all within 3.08 to 3.47 s |
| 24 s of peak (120 queries) | median 1.57 to 2.05 s, p99 3.87 to 5.90 s |
| Writes at peak | median 1.5 to 3.0 s, p99 8.4 to 13.3 s |
| Memory after the peak | 3.8 to 4.0 GiB |

The peak overloads the 8 cores, so this set-up does not show the nodes' capacity. A line of 640 nodes
has about 8 GiB when it becomes ready, and 3.1 to 3.6 GiB after its first query, once the nodes have
returned freed memory.

## Planning time

From `cargo test -p cutwise-planner -- --include-ignored --nocapture search`, at `opt-level = 1` on one
core of an overloaded 8-core machine.

| Measure | Result |
| --- | --- |
| Predicted cost against exhaustive search, 100 joins of 3 to 5 tables | At least 95 within 1.2x |
| CPU time for 10 tables on 1,000 nodes; 100 queries, best of 5 runs each | median 35 ms, worst 122 ms |
| The same with no cached distances or cuts | median 39 ms, worst 172 ms |

## Sixty statements on one node

`benchmarks/scan/compare_statements.py`, just before `93f81da`. Single runs at a load average of 30 to 50, where CPU times of
the same work vary by up to 4x.

| Statement, CPU ms | cutwise, 6 million | DuckDB | cutwise, 60 million | DuckDB |
| --- | --: | --: | --: | --: |
| `count_filtered` | 25 | 21 | 224 | 116 |
| `sum_numeric` | 11 | 13 | 80 | 71 |
| `sum_double` | 12 | 30 | 176 | 190 |
| `extremes` | 67 | 66 | 941 | 453 |
| `text_extremes` | 670 | 267 | 6,733 | 2,952 |
| `filtered_aggregates` | 48 | 62 | 565 | 612 |
| `sum_of_case` | 39 | 48 | 416 | 293 |
| `stddev_by_status` | 45 | 95 | 475 | 814 |
| `correlation` | 42 | 146 | 406 | 957 |
| `text_equality` | 46 | 105 | 666 | 1,344 |
| `in_list` | 26 | 40 | 375 | 346 |
| `like` | 44 | 191 | 731 | 1,956 |
| `regular_expression` | 41 | 597 | 595 | 4,639 |
| `disjunction` | 56 | 43 | 479 | 311 |
| `sum_by_meter` | 23 | 93 | 227 | 578 |
| `average_by_serial` | 103 | 230 | 1,183 | 2,113 |
| `by_day` | 14 | 94 | 152 | 825 |
| `by_hour_and_status` | 37 | 114 | 237 | 887 |
| `by_meter_and_day` | 38 | 228 | 399 | 1,558 |
| `by_serial_and_hour` | 269 | 998 | 3,921 | 9,480 |
| `by_local_day` | 19 | 104 | 231 | 860 |
| `by_formatted_day` | 20 | 153 | 310 | 890 |
| `by_rounded_numeric` | 16 | 60 | 139 | 521 |
| `by_rounded_double` | 28 | 51 | 336 | 481 |
| `by_text_function` | 237 | 749 | 2,428 | 6,846 |
| `numeric_division` | 335 | 57 | 3,298 | 433 |
| `math_functions` | 28 | 110 | 332 | 785 |
| `rollup` | 30 | 92 | 275 | 1,022 |
| `duplicates` | 175 | 1,534 | 3,074 | 10,770 |
| `distinct_few` | 68 | 323 | 432 | 2,396 |
| `distinct_many` | 250 | 1,285 | 4,371 | 8,823 |
| `distinct_by_meter` | 348 | 1,257 | 2,722 | 11,540 |
| `distinct_rows` | 144 | 429 | 651 | 3,442 |
| `median_numeric` | 15 | 100 | 245 | 1,265 |
| `percentile_double` | 120 | 192 | 1,197 | 2,207 |
| `median_by_meter` | 172 | 485 | 2,197 | 2,849 |
| `mode_by_meter` | 42 | 559 | 369 | 2,732 |
| `string_agg` | 587 | 2,360 | 9,034 | 39,574 |
| `array_agg` | 60 | 124 | 899 | 1,467 |
| `top_rows` | 11 | 83 | 35 | 56 |
| `deep_offset` | 173 | 408 | 3,798 | 5,955 |
| `latest_by_meter` | 36 | 341 | 336 | 3,083 |
| `top_three_by_serial` | 75 | 447 | 706 | 5,155 |
| `lag` | 222 | 1,740 | 5,374 | 12,474 |
| `moving_sum` | 360 | 2,640 | 6,292 | 24,385 |
| `moving_average` | 2,215 | 1,723 | 26,333 | 20,784 |
| `moving_maximum_by_time` | 996 | 2,955 | 6,370 | 24,965 |
| `partition_total` | 209 | 370 | 960 | 1,494 |
| `running_total` | 1,045 | 1,360 | 7,001 | 10,933 |
| `global_rank` | 820 | 2,244 | 8,294 | 10,707 |
| `dimension_join` | 64 | 64 | 475 | 817 |
| `text_join` | 112 | 319 | 496 | 2,882 |
| `inequality_join` | 41 | 240 | 463 | 1,196 |
| `outer_join` | 9 | 24 | 83 | 133 |
| `semi_join` | 30 | 53 | 320 | 496 |
| `anti_join` | 27 | 33 | 218 | 318 |
| `self_join` | 592 | 2,045 | 6,842 | 12,734 |
| `above_own_average` | 169 | 407 | 1,732 | 1,329 |
| `intersect` | 111 | 232 | 1,747 | 1,597 |
| `union` | 148 | 175 | 996 | 973 |

## Wide factor models

Version 0.1.0 on an overloaded machine, with all ranks on one thread and no link delays:

```sh
cargo test --release -p cutwise-inference -- --ignored measure --nocapture --test-threads 1
```

| Binary model | First query | New evidence, worst | All variables |
| --- | ---: | ---: | ---: |
| Failure model on 640 ranks | 0.16 s | 31 ms | |
| The same, bytes on the busiest link | 27,564 | 1,776 | |
| Clique of 21 (width 20), 16 ranks | 0.6 s | 0.2 s | 0.2 s |
| Band of 60 (width 20), 16 ranks | 14 s | 8.3 s | 22 s |
| 20 by 20 grid (width 20), 16 ranks | 9.0 s | 4.7 s | 18 s |

## Generated workloads, second generator

That generator had no writes, and ran `EXPLAIN` before each first run.

These are single runs of commit `c67227d`, with `run.py --rows 10000000 --fragmented-rows 10000000
--timeout 10` on seeds that nothing was tuned on. Links have 2 Mbit/s and 5 ms. Up to five clusters shared
one 32-core AMD EPYC machine: 3 to 6 cores for 16 nodes, and 14 for 640. Large nodes were bound to one core.
DuckDB was timed while all cores were busy, which may lengthen the reference times. No answer was wrong.

| First run of a shape | Queries | Refused or timed out | Latency over reference: median, p99 | CPU over DuckDB's: median | Predicted within 3x |
| --- | --- | --- | --- | --- | --- |
| Target | | 0 | 1.5, 3 | 0.5 | 90% |
| Seeds 4174, 4175 and 4177 to 4183 | 450 | 23 | 1.36, infinite | 0.96 | 340 of 427 |
| Of these, 4177 and 4178, on 640 nodes | 100 | 8 | 1.53, infinite | 0.74 | 82 of 92 |
| Seed 4184, pinned, `--rows 60000000 --fragmented-rows 30000000 --shapes 20` | 20 | 0 | 1.05, 6.8 | 0.73 | 16 of 20 |

No printed bound exceeded the measured rounds. The p99 of planning and index builds was 10.5 s. Seed 4176
is missing because its run did not end within 330 s, on either version.

| Seed 4175, 16 nodes | 0.1.0 | `c67227d` | Target |
| --- | --- | --- | --- |
| First run: refused or timed out, of 50 | 3 | 1 | 0 |
| First run: median latency over reference | 1.83 | 1.37 | 1.5 |
| New literals: median latency over reference | 1.78 | 1.43 | |
| CPU over DuckDB's: median, maximum | 3.47, infinite | 1.14, 18 | 0.5, 2 |
| 30 queries a minute: median, p99 | 0.25 s, 5.9 s | 0.19 s, 3.5 s | p99 2 s |
| 30 at once: median, slowest | 1.36 s, one refused or timed out | 1.73 s, 5.02 s | slowest 5 s |
| Printed bounds above the measured rounds | 10 | 0 | 0 |

| The 23 misses | Count |
| --- | --- |
| `row_number() = 1` over a join. Such a join is now planned without its duplicates, which these runs predate. | 5 |
| `lag` over a join with many duplicate rows, which is enumerated | 3 |
| `EXPLAIN` timed out too, in planning or an index build | 3 |
| Refused for its cost, with a reference time of 9 s | 1 |
| Other timeouts; 8 of them are cycles or self-joins | 11 |

## Differential test

Results against PostgreSQL 15.18, from four runs of `scripts/differential run --queries 25000` at commit `4d4be88`, with
the first seeds 81700000 (and `--force-spilling`), 81800000, 81900000 and 82000000:

| Measure | Count |
| --- | --- |
| Queries that PostgreSQL answered | 105,759 |
| Differences | 0 |
| Refused, all for a subquery across a `FULL JOIN` | 52 (0.05%) |

## Scans from 6 to 600 million rows

Three runs of `benchmarks/scan/compare_duckdb.py` on `002254a`, on a 32-core AMD EPYC. They add `--keys dense --measures decimal --shapes "by region" --row-count N`, except the 60-million row,
which is from its default six-column table. Times are median CPU milliseconds.

| Rows | DuckDB | First time | New literals | Peak memory |
| --- | --- | --- | --- | --- |
| 6 million | 55 | 21 | 6 | 53 MiB |
| 20 million, loaded in random order (`--unsorted`) | 272 | 59 | 8 | 103 MiB |
| 60 million | 526 | 151 | 10 | 1,004 MiB |
| 600 million | 9,079 | 1,622 | 21 | 1,980 MiB |

The last row also has `--restart-count 1 --duckdb-parquet`. DuckDB reads Parquet files there, which is slower than
its in-memory tables. With only three samples a run, its medians with new literals ranged from 14 to 66 ms.

## Under a memory limit

Single runs just before `93f81da`, on an 8-core AMD EPYC with a load average of 30 to 50. Sixteen nodes share the machine, on links of 2 Mbit/s and 5 ms. One holds 60 million rows of four integer
and date columns. Each cell has the busiest node's CPU seconds and the highest anonymous memory of any node.

| Query | `--memory-limit-mib 2048` | `--memory-limit-mib 512` |
| --- | --- | --- |
| Join with 750 of 15 million keys | 0.28 s, 19 MiB | 0.30 s, 21 MiB |
| Star join with 300,000 and 1,000 keys | 0.61 s, 38 MiB | 0.85 s, 48 MiB |
| Duplicates of a nearly unique pair | 4.5 s, 331 MiB | 5.6 s, 226 MiB |
| The latest row of each of 300,000 keys | 2.5 s, 536 MiB | 2.6 s, 308 MiB |
| `lag` within each key | 3.7 s, 930 MiB | 5.1 s, 308 MiB |
| The median of each key | 5.6 s, 930 MiB | 6.9 s, 253 MiB |

On an idle 8-core machine, with commit `4d4be88`, the default limit and the large nodes bound to one core, the same six
queries took 0.44, 1.05, 2.25, 0.37, 2.64 and 4.48 s from submission to the last row (one run).

## Percentiles across nodes

A ring of four nodes on the same machine has 2 million distinct doubles each, and links of 2 Mbit/s and 5 ms.
Rounds and bytes are from `EXPLAIN ANALYZE`.

| `percentile_disc` | First run | Rounds | Bytes on all links |
| --- | --- | --- | --- |
| One fraction | 1.3 s | 23 | 20 kB |
| Three fractions | 1.2 s | 24 | 29 kB |
| One fraction in each of 8 groups | 1.9 s | 31 | 84 kB |

## Operators against plain loops

```sh
cargo run --release -p cutwise-operators --example operator_roofline 16000000
```

The loops read uncompressed 32-bit arrays. The operators verify and decode segments. Each range covers two
runs of a build from just before `c20b2bd`, in which segments did not yet share text dictionaries.

| CPU nanoseconds a row | Loop | Integer key | Text key | Composite key |
| --- | --- | --- | --- | --- |
| Selective join | | 2.6-3.6 | 6-10 | 9-16 |
| Join of every row, and a grouped sum | 1.1-1.6 | 6-11 | 19-28 | |
| First row of each group | 2.9-3.0 | 19-39 | 15-22 | |
| Millions of groups; the loop sorts packed keys | 24-30 | 32-46 | 83-96, with an integer | 33-36 |
| Sort within partitions, or of all rows | 24-30 | 41-59 | | |

## Overload, before `d0c88f3`

These figures are for 1,000 queries of the reference mix in 20 s, ten times the peak rate, with peak
writes and links of 2 Mbit/s and 5 ms (`cutwise bench --scenario peak --query-rate 3000`). The nodes
shared cores of one AMD EPYC. Every answer was exact. Queries at the peak rate from about 10 s after
the overload took at most 0.42 s.

| Nodes | Runs | Refused | Slowest refusal | Answers: median, slowest | Write p99 | Largest process |
| --- | --- | --- | --- | --- | --- | --- |
| 64 on 8 cores, 12 million rows | 1 | 0 | | 0.24, 0.65 s | 0.25 s | 118 MiB |
| The same on 3 cores | 3 | 362 to 428 | 2.1 s | 2.3, 6.1 s | 5.0 to 7.5 s | 171 MiB |
| 16, each bound to one of 3 cores, 94 million rows | 2 | 337, 361 | 1.3 s | 0.8, 18 s | 0.26, 0.34 s | 501 MiB |

## Version 0.1.0 on 640 and 1,000 machines

These figures are for the [reference mix](../../docs/benchmarks.md#the-reference-mix) at full size, on separate machines. Every
answer was checked against the oracle, and no latency is that of an exact repeat of an earlier query.

| Set-up | 640 nodes | 1,000 nodes |
| --- | --- | --- |
| Links, with diameter 15 | 1,100 | 1,719 |
| Readings, 2 to about 60 million a node | about 1.8 billion | about 2.6 billion |
| Seed of the topology and data, drawn for the run | 20603 | 21986 |
| Commit | `c852bea` | `002254a` |

Each node is a virtual machine with one core and 4 GiB; processors differ in speed by up to a factor
of two. The nodes shape their links to 2 Mbit/s and 5 ms, on top of a network that adds about 1 ms a
hop. The driver ran on an 8-core machine, which also held one of the 1,000 nodes. The procedure is
that of [deployment.md](../../docs/benchmarks.md#on-separate-machines), without `ANALYZE`. Each scenario
ran once, except `rounds` (twice) and `burst` (three times).

For the crash rows, three nodes got `SIGSTOP` about 10, 40 and 70 s into 88 s of peak load. Each
stayed stopped for 17 s, so one node was down at a time.

### Targets

A figure in bold misses its target. No answer was wrong, and no query failed or timed out. Only the
driver's summary lines were kept from the 1,000-node run, so figures that need its records of single
queries are marked "not recorded".

| Scenario | Target | 640 nodes | 1,000 nodes |
| --- | --- | --- | --- |
| 30 queries a minute, 1,000 written rows a second (45 queries) | p50 0.5 s, p99 2 s | p50 0.34 s, maximum 1.10 s | **p50 0.53 s**, maximum 1.60 s |
| 30 queries at once, three times | all within 5 s | 1.58, 1.18, 1.19 s | 1.87, 1.24, 1.61 s |
| Peak: 300 queries a minute (1,000 queries) | p99 5 s | p50 0.32 s, p99 1.11 s | p50 0.33 s, p99 1.51 s |
| Peak: writes, 32,000 and 47,000 rows a second | p99 250 ms | p50 25 ms, p99 216 ms | p50 26 ms, p99 220 ms |
| Three silent crashes at peak (440 queries) | all within 5 s | 2.33 s | 2.49 s |
| Queries in flight or in the next 10 s, when a hub stops | all within 5 s | 1.63 s | at most 2.49 s |
| The same for the largest fragment's home | all within 5 s | 1.89 s | at most 2.49 s |
| The same for the registry's home, a bridge's endpoint | all within 5 s | 2.33 s | at most 2.49 s |
| The first query of each shape on a new cluster | 30 s | 3.76 s | 5.42 s |
| An unaffordable query at peak | refused within 2 s | refused in 0.37 s | refused; time not recorded |
| Other work beside it (100 queries) | as at peak | p99 1.08 s; writes p99 220 ms | p99 1.57 s; writes p99 222 ms |
| Rounds over the bound (39 shapes), median of each run | 3 | 1.18, 1.19 | 1.30, 1.30 |
| The same, maximum of each run | 6 | 3.16, 3.06 | 4.94, 4.91 |
| The same, maximum where bytes dominate | 1.5 | **2.48**, **1.83** | not recorded |

Bytes set the bound of four shapes on 640 nodes. The two runs differ in literals and clients.

| Shape | First run: rounds / bound | Second run |
| --- | --- | --- |
| `debt_per_meter_model` | 172.6 / 144.7 = 1.19 | 198.1 / 162.3 = 1.22 |
| `orders_of_debtors` | 108.8 / 82.3 = 1.32 | 88.8 / 61.7 = 1.44 |
| `load_per_meter_of_district` | hops set the bound: 66.7 / 26 = 2.57 | 93.1 / 67.9 = 1.37 |
| `repair_cost_per_region` | 71.6 / 28.9 = **2.48** | 70.9 / 38.7 = **1.83** |

No write failed. Over the runs with three crashes, the p99 of writes was 1.09 s on 640 nodes and
1.39 s on 1,000, and the maximum 22 and 24 s. Those figures include the writes sent to a stopped node,
which waited until it resumed.

### Peak, by class

| Class, 640 nodes | Queries | p50 | p99 | Maximum |
| --- | --- | --- | --- | --- |
| path | 150 | 0.23 s | 0.28 s | 0.33 s |
| load | 301 | 0.62 s | 0.98 s | 1.14 s |
| marginal | 150 | 0.28 s | 0.34 s | 0.37 s |
| monitoring | 200 | 0.22 s | 0.61 s | 0.66 s |
| pinned | 199 | 0.32 s | 1.17 s | 1.19 s |

| Resource | 640 nodes | 1,000 nodes |
| --- | --- | --- |
| Link utilization at peak: mean, busiest direction | 2.4%, 13% | 3.0%, 19% |
| A one-core node's highest resident memory over all scenarios: median, maximum | 131 MiB, 804 MiB | 122 MiB, 746 MiB |

### Distance to the rooflines

| Work | Floor | Median at peak, 640 nodes | Ratio |
| --- | --- | --- | --- |
| One round trip to every node (`voltage_sags_per_quality`) | 25 hops: 0.125 s | 0.20 s | 1.6 |
| A join on `meter_id` while writes add meters (`load_per_region`) | 25 hops: 0.125 s | 0.61 s | 4.8 |
| That join with a row for each substation and day (`daily_load_per_substation`) | 25 hops: 0.125 s | 0.69 s | 5.5 |
| 184 kB over a bridge (`debt_per_meter_model`) | 0.74 s | 1.10 s | 1.5 |
| A write: one round trip to a replica | 10 ms | 25 ms | 2.5 |

## TPC-H at scale factor 1, before `d0c88f3`

The 640
node processes share one idle 32-core AMD EPYC machine, with links shaped to 2 Mbit/s and 5 ms. Each query
runs once, after an `EXPLAIN` that builds its indexes in at most 2.2 s. All rows equal DuckDB's.

| Run, on a new cluster | Exact | Median | Slowest |
| --- | --- | --- | --- |
| 1 | 22 | 0.45 s | 1.69 s (Q9) |
| 2 | 22 | 0.41 s | 1.64 s (Q9) |

## Single features at `5ea1b92`

These are the latest runs of each benchmark as of that commit. Each was taken when its feature was built.

### Large writes

`benchmarks/links/large_writes.py` changes a table of 60 million rows, beside ten inserts and ten queries a second on another table.
These figures are the worse of two runs (`--seed` 1 and 77) on a ring of four nodes, which share a machine and have one core each, with links of 2 Mbit/s and 5 ms.
No statement failed.

| Event | Duration | Slowest insert | Slowest query |
| --- | ---: | ---: | ---: |
| None | | 0.07 s | 0.21 s |
| `DELETE` of a random 10% | 18 s | 0.59 s | 0.39 s |
| A replica returns after 18 s | | 0.18 s | 0.21 s |
| `UPDATE` of a random 10%, with a conflict each second | 114 s | 0.83 s | 0.34 s |
| The first 40 s of a replica with an empty disk | | 0.35 s | 0.33 s |

### Control-room statements

One run of `benchmarks/control_room.py`: 64 nodes on one idle 8-core AMD EPYC machine, with links of 2 Mbit/s and 5 ms. The
farthest home is 10 hops away. A range covers three executions, including the first. Every answer was checked.

| Seconds | 1,000 rows | 1,000,000 rows |
| --- | --- | --- |
| `INSERT` on the connected node; on the farthest home | 0.03; 0.27 | 6.2; 8.0 |
| Single-row `UPDATE`, likewise | 0.02; 0.26 | 0.02; 0.27 |
| `cutwise load`, split among all homes | 1.2 | 3.2 |
| `CREATE TABLE AS` | 0.33 | 6.4 |
| `ADD PRIMARY KEY`, with that many rows on each of two homes | 0.55 | 0.63 |
| 100 single-row inserts into a temporary table with a key | 0.04 | 0.67 |
| `marginals` with constant evidence | 0.14 to 0.71 | 0.14 to 1.6 |
| Then with evidence from a subquery; also over a view that changes weights | 0.26 to 0.44; 0.26 to 0.27 | 0.27 to 0.45; 0.27 to 0.28 |
| `most_probable_states` of all variables | 0.26 | 2.5 to 3.1 |

`cutwise.cluster_queries` and `pg_stat_activity` take 0.13 s. Ten queries over [views of the readable nodes](../../docs/sql.md#query-the-reachable-nodes),
with one row on each node, ran every 5 s while four groups of nodes were cut off and returned. The slowest took 1.5 to 2.1 s directly after
each outage began, and at most 0.37 s otherwise.

### Loading and exporting

`scripts/measure_transfer.py cutwise cluster.json 1000 1000000` loads rows of a `BIGINT`, a
`TIMESTAMP` and a random `DECIMAL`, reads them back with psql and compares them. This is one run on
two nodes of one idle 8-core machine, with a link of 2 Mbit/s and 5 ms.

| Operation | 1,000 rows | 1,000,000 rows |
| --- | --- | --- |
| `cutwise load` of a CSV file | 0.09 s | 15.5 s |
| `COPY TO` on the home | 0.23 s | 0.65 s |
| `SELECT *` on the home | 0.09 s | 0.77 s |
| `SELECT *` on the neighbour | 0.14 s | 9.5 s |

The large load sent 3.5 MB, which is 91% of the link's capacity over the whole command, parsing included.

### Scalar functions

`python3 benchmarks/scan/compare_functions.py --row-count 2000000` times 46 whole statements on one core
of a node, and on DuckDB 2.0.1 with one thread. No row crosses a link. The table has CPU time over DuckDB's:
each family's median, and its worst statement in parentheses. It is one run on two cores of an 8-core AMD EPYC.

| Family | Few values | Many values |
| --- | --- | --- |
| Arithmetic | 0.74 (1.05) | 0.93 (1.07) |
| Numeric division | 3.15 (4.04) | 5.17 (7.43) |
| Rounding | 0.55 (1.09) | 1.12 (5.02) |
| Mathematics | 1.06 (1.08) | 1.06 (1.29) |
| Conditionals | 0.75 (5.75) | 0.64 (4.96) |
| Dates | 0.32 (0.68) | 0.24 (1.41) |
| Time zones | 0.01 (0.01) | 0.03 (0.04) |
| Formatting | 0.13 (0.35) | 1.06 (1.40) |
| Text | 0.31 (0.45) | 1.89 (4.29) |
| Text comparison | 0.64 (19.54) | 2.20 (136.60) |
| Patterns | 0.07 (0.08) | 1.86 (3.80) |
| Results | 0.61 (0.61) | 1.11 (1.11) |

Few values are at most 20,000 in a column; many are nearly one for each row.

### Marginals

`benchmarks/generated/marginals.py` puts a binary model of 60 million rows on one node, which has one core, and queries it
over a link of 2 Mbit/s and 5 ms. The ranges cover three seeds, on an idle AMD EPYC machine that
both nodes shared. Every answer was checked.

| Seconds | Pinned table | Table on all nodes (`--fragmented`) |
| --- | --- | --- |
| First query, which builds the sections: chain | 34 to 41 | 36 to 38 |
| The same, ladder | 39 to 43 | 40 to 44 |
| The same, random tree | 48 to 52 | 48 to 53 |
| Building the holder index before that | | 5 to 7 |
| After a write, at most | 0.15 | 0.30 |
| After a restart, at most | 0.21 | 0.26 |

On the pinned table, new evidence takes at most 0.03 s, and 0.19 s after a large unrelated query.

The UAI models (`Promedus_24`, `_26`, `_30`, `_33` and `Grids_12`) match their published marginals
within 5.0e-7. To check them on in-memory ranks, put each model's `.uai`, `.uai.evid` and `.uai.MAR`
files from `mroavi/uai-2014-inference-competition` in a directory:

```sh
CUTWISE_UAI_DIRECTORY=DIR cargo test -p cutwise-inference -- --ignored uai --nocapture
```

On twelve BIF networks that pgmpy 0.1.26 ships (`asia` to `pigs`, 5 to 441 variables), with and without evidence, `most_probable_states`
has the same weight as the optimum of pytoulbar2 1.4.0.3, and the same states on one node as on three.

A model of width 20 takes from under a second (a clique of 21 variables) to about 20 s (a 20 by 20 grid); the ignored
`measure` tests of `cutwise-inference` time these.

### The holder index

Unclustered keys cost about six bits each on the links of a build, and their whole size once to the replica. With 2 million on each of 16
nodes and links of 2 Mbit/s, that background work ended within 3 minutes of the load; over 20 such nodes exceed the limit. The first join then
took 0.82 s, the second 0.83 s, and one after a restart of all nodes 0.93 s. On clustered keys they took 0.57, 0.52 and 0.69 s
(`benchmarks/generated/first_join.py --set 'cutwise.content_cache = off'`; one run, nodes on one 8-core machine).

`benchmarks/generated/key_churn.py --minutes 4` adds 20,000 sequential keys a second and deletes as many, on 16 nodes with 100,000 keys
each. In one run on an 8-core machine, the busiest node used 5 to 6% of a core for the writes and the upkeep together, and 45 to 50 MB
for the index (20 MB without writes). A join took 0.17 s instead of 0.08 s.

### Links and idle nodes

On a link with half of its configured 2 Mbit/s and 1% loss, the median insert beside a bulk load takes 121 to 123 ms
(`benchmarks/links/slow_link.py target/debug/cutwise`; three runs, two nodes on one machine).

On 16 local nodes, the kernel's socket counters (`ss -ti`) were within 1% of the bytes that the shaper charges
for small aggregates, and 5% above them for the reference mix at peak. The TLS handshake is not charged.

An idle node of a local 64-node cluster with 12 million rows used about 0.2% of a core and 4 to 5 MiB of private memory.

## ClickHouse and PostgreSQL, before 0.1.0

These were repeated shapes, and the mix's marginals and large pinned tables had no rewrite.

The mesh has 110 links without delay, and 3.7 million readings. All nodes shared one 8-core AMD EPYC
machine with unrelated work. The load average was 97 while cutwise and ClickHouse ran alternately, and 44
while PostgreSQL ran. Times with few bytes are therefore mostly waiting for a core. Byte counts do not
depend on that.

Each cell has the median (and worst) seconds of three queries with new literals, and the median kilobytes
on the busiest link. Every answer matched the bundle's.

| Shape | cutwise 0.1.0 | ClickHouse 18.16.1 | PostgreSQL 18.6 |
| --- | --- | --- | --- |
| **All 27 queries** | **0.16 (0.32), 1.0** | **0.88 (1.44), 73** | **1.05 (3.30), 237** |
| `load_per_region` | 0.31 (0.32), 1.6 | 1.28 (1.44), 121 | 2.91 (3.30), 469 |
| `load_per_substation` | 0.23 (0.24), 1.2 | 1.22 (1.35), 119 | 2.78 (2.87), 464 |
| `revenue_per_customer_class` | 0.19 (0.19), 1.0 | 0.88 (0.89), 102 | 2.68 (2.90), 465 |
| `voltage_per_district` | 0.24 (0.28), 1.4 | 1.17 (1.17), 117 | 2.98 (3.30), 514 |
| `top_meters` | 0.16 (0.16), 1.1 | 0.45 (0.48), 58 | 1.05 (1.18), 237 |
| `fault_pairs_per_cause` | 0.17 (0.19), 1.2 | 1.02 (1.15), 65 | 0.30 (0.36), 64 |
| `voltage_sags_per_quality` | 0.09 (0.10), 0.6 | 0.35 (0.37), 27 | 0.17 (0.18), 25 |
| `faults_per_cause` | 0.09 (0.12), 0.7 | 0.36 (0.37), 30 | 0.12 (0.13), 23 |
| `latest_faults` | 0.14 (0.14), 0.8 | 0.43 (0.46), 30 | 0.09 (0.12), 21 |
| The first query of each shape, not counted above | 0.22 (1.09), 1.7 | 0.75 (1.34), 65 | 1.00 (2.97), 235 |

PostgreSQL was faster than cutwise on `latest_faults`. Taking the better peer for each shape, the median over
the shapes is 0.45 s, against 0.17 s for cutwise.

## Fault tests on 64 machines

These are further figures of the runs of `86c08e1` and `4d4be88` in [promise-check.md](promise-check.md#blackouts-long-partitions-and-privileges). Power losses and partitions took effect
up to 4.5 s late.

| Measure | `churn` | `lifecycle` | `blackout` | `partition` |
| --- | --- | --- | --- | --- |
| Answers that read a replica | 971 | 806 | 346 | 59 |
| Median and p99 of the required writes | 0.08 s, 1.6 s | 0.05 s, 5.0 s | 0.03 s, 0.19 s | 0.04 s, 8.5 s |

| Scenario | Measure | Result |
| --- | --- | --- |
| `churn` | Queries during a silent crash | 146 of 146, within 1.9 s |
| `lifecycle` | Queries after the permanent loss | 221 of 221, within 2.8 s |
| | Wrong replies from tables, views and roles | 0 of 1,834, after 527 changes; 11 used an old version on a cut-off node |
| | Cancelled queries | 13 of 13, within 0.53 s of their start |
| | Burst of 300 queries | 135 answered and 165 refused, within 2.7 s |
| | Queries that need 4 GB | `count(DISTINCT)` was exact after 21 s; `array_agg` was refused after 51 s |
| | Answers that the last insert, update or delete changed | 90% to 100% of joins, 87% to 90% of marginals |
| `blackout` | From the return of power to the first grid-wide answer | 13.2 s: 11.4 s until the refusal, and 1.5 s for `cutwise recover`. No two lost nodes were neighbours |
| | Grid-wide queries at surviving nodes after that | 304 of 304, within 3.0 s |
| `partition` | Median write on each side | 35 to 36 ms; 35 to 38 ms before |
| | A handover, from the first failed write to the next acknowledged one | 23 s |

- **An even split can leave neither side with a quorum.** DDL failed on both halves in `partition`. One home had all its
  replicas on the other half. They answered until their read leases expired, and then refused 12 queries. Replicas
  that reach [fewer than half of the voters](../../docs/guarantees.md#availability) still do that, and `availability` makes no exception for it.
- **A partition can stop writes at its edge.** A node with both replica candidates on the other side cannot write until
  its handover, or for the whole partition if its side has no quorum.
- **A cut-off node accepts old credentials**, as [security.md](../../docs/security.md#limits) states. Nodes that had been
  paused accepted an old password within 0.2 s of resuming.
