# Peers over delayed links, and at full size

## Problem

[The earlier comparison](peer-comparison.md) had no link delay, a ClickHouse of 2018 as its best peer, and 100,000 rows a node. It reported a ratio of 25 on 640 nodes. The target is a factor of 2 over the best peer at full size,
which it could not show. docs/benchmarks.md has the present method.

## Decisions

| Question | Choice | Alternative |
| --- | --- | --- |
| Link delay | The full-size workload's relay, which now forwards along shortest paths. It replaced the veth pairs and `tc tbf` | The kernel has no `netem`. `--emulate-latency` delays only cutwise |
| A current ClickHouse | chDB, its makers' library, behind a minimal server | No current server was available. In chDB, `SYSTEM START LISTEN` fails with `start_servers_callback is not set` |
| The strongest peer at full size | The oracle's `partial` and `merge` queries as hand-written plans | ClickHouse 18.16 has no window functions, and PostgreSQL was not tried with 1.3 billion rows |
| Keys that moved | The peers have all rows of a key on one node | With the true placement, every window, limit and distinct count by key needs a plan that finds the split keys. That would only slow the peers |
| Trino's storage | Even hash buckets in one directory that all workers read, so that joins and windows by key need no exchange | Its memory connector cannot choose the node of a row |

The peers were tuned on one node of 15 million rows, by CPU time on a busy machine:

| Change | Before | After |
| --- | --- | --- |
| DuckDB aggregates before it joins: `monthly_revenue_per_class`, `data_quality_per_substation`, `interruptions_by_region_and_severity` | 0.92, 0.42, 0.50 s | 0.54, 0.23, 0.23 s |
| The same for chDB: `largest_consumers` | 2.1 s | 0.76 s |
| chDB with a file for each column: a sum by meter, on a copy of four columns | 0.65 s | 0.32 s |

More tuning would gain more. The one by-key plan that uses ClickHouse's arrays, `reading_gaps`, takes a tenth of DuckDB's time, and most other by-key plans are only translations.

## 640 full-size nodes

The hand-written plans on DuckDB ran 13 shapes on the 80 machines of a full-size run of cutwise, with the same literals and client nodes. Every answer was exact. The conditions were not identical. cutwise's times are the
first runs of that cluster, beside writes and with four windows that include the present, and its nodes emulated their own links. The peer had no writes, and used the relay. No other peer ran at this size.

| Class | Shape | cutwise | DuckDB | Speedup |
| --- | --- | --- | --- | --- |
| recent | `load_per_region` | 0.234 | 0.355 | 1.5 |
| recent | `latest_faults` | 0.221 | 0.364 | 1.6 |
| recent | `faults_per_cause` | 0.589 | 0.558 | 0.9 |
| recent | `silent_meters_per_tariff` | 0.171 | 0.326 | 1.9 |
| recent | `open_switches_per_kind` | 0.258 | 0.759 | 2.9 |
| recent | `daily_load_of_customer` | 0.265 | 1.245 | 4.7 |
| recent | `faults_of_nearby_nodes` | 0.022 | 0.032 | 1.5 |
| recent | `fault_free_length_per_region` | 0.222 | 0.686 | 3.1 |
| history | `monthly_revenue_per_class` | 0.492 | 2.691 | 5.5 |
| history | `data_quality_per_substation` | 0.462 | 1.622 | 3.5 |
| history | `voltage_histogram` | 0.606 | 1.697 | 2.8 |
| history | `worst_sections` | 0.340 | 1.480 | 4.4 |
| history | `switch_operations_by_weekday` | 0.476 | 2.829 | 5.9 |

## 24 full-size nodes

Seed 70913, with `--model-rows 5000 --variant-factor 0.1`. The cells have seconds, and kB on the busiest link. The speedup is over the fastest peer. Each peer ran once. Trino ran 19 shapes, about every third one, on
another machine of the same kind, beside a run of PostgreSQL. The column of cutwise is `41ad7b9b`, on a third such machine. `08c9d61f` had run on the machine of DuckDB and chDB, with medians of
0.087, 0.116, 0.86 and 0.48 s for the four classes, and 28 of 56 shapes at least twice as fast. Its `duplicate_readings` took 3.6 s. The seed was first used for that run.

| Class | Shape | cutwise | Trino | DuckDB | chDB | Speedup |
| --- | --- | --- | --- | --- | --- | --- |
| recent | `load_per_region` | 0.097, 1.4 | 9.124, 1383 | 0.097, 6.4 | 0.113, 6.8 | 1.0 |
| recent | `three_linked_faults` | 0.082, 1.4 |  | 0.085, 3.8 | 0.094, 3.8 | 1.0 |
| recent | `linked_fault_pairs_per_cause` | 0.082, 1 |  | 0.107, 14 | 0.115, 14 | 1.3 |
| recent | `latest_faults` | 0.115, 1.4 | 5.603, 1188 | 0.130, 7.1 | 0.132, 7.3 | 1.1 |
| recent | `readings_of_meter` | 0.093, 0.7 |  | 0.108, 6.1 | 0.109, 6.2 | 1.2 |
| recent | `voltage_sags_per_substation` | 0.080, 1.1 |  | 0.084, 3.7 | 0.089, 4.2 | 1.1 |
| recent | `faults_per_cause` | 0.069, 0.6 | 2.285, 371 | 0.089, 5 | 0.094, 5.2 | 1.3 |
| recent | `most_loaded_feeders` | 0.124, 5 |  | 0.106, 7.5 | 0.113, 8.1 | 0.9 |
| recent | `top_meters` | 0.088, 1.2 |  | 0.096, 7.5 | 0.099, 8.6 | 1.1 |
| recent | `silent_meters_per_tariff` | 0.087, 1.1 | 4.589, 878 | 0.095, 5.6 | 0.103, 5.7 | 1.1 |
| recent | `hourly_load_of_region` | 0.079, 1.4 |  | 0.081, 4.9 | 0.086, 5.1 | 1.0 |
| recent | `busiest_switches` | 0.060, 0.9 |  | 0.081, 6.7 | 0.090, 6.7 | 1.4 |
| recent | `open_switches_per_kind` | 0.090, 1.3 | 5.620, 1204 | 0.098, 6.3 | 0.100, 6.6 | 1.1 |
| recent | `suspect_meter_count` | 0.084, 1 |  | 0.086, 4.6 | 0.092, 4.6 | 1.0 |
| recent | `revenue_per_customer_class` | 0.094, 1.4 |  | 0.117, 6.1 | 0.172, 6.6 | 1.2 |
| recent | `daily_load_of_customer` | 0.092, 0.8 | 4.395, 840 | 0.132, 7.1 | 0.131, 7.4 | 1.4 |
| recent | `load_of_postcode` | 0.110, 3 |  | 0.371, 82 | 0.365, 82 | 3.3 |
| recent | `orders_on_faulted_sections` | 0.087, 1 |  | 0.121, 4 | 0.122, 4.1 | 1.4 |
| recent | `faults_of_nearby_nodes` | 0.016, 0.5 | 2.724, 421 | 0.027, 0.2 | 0.033, 0.2 | 1.7 |
| recent | `load_against_previous_day` | 0.082, 1.3 |  | 0.090, 5.2 | 0.099, 4.8 | 1.1 |
| recent | `load_of_unlisted_meters` | 0.076, 1 |  | 0.077, 3.8 | 0.084, 3.8 | 1.0 |
| recent | `fault_free_length_per_region` | 0.106, 1.2 | 7.105, 1406 | 0.108, 4.9 | 0.112, 5 | 1.0 |
| recent | `unpaid_invoices_per_day` | 0.065, 0.5 |  | 0.066, 0.4 | 0.066, 0.4 | 1.0 |
| history | `yearly_load_per_region` | 0.115, 1.5 |  | 0.890, 7.3 | 0.994, 7.2 | 7.7 |
| history | `monthly_revenue_per_class` | 0.118, 1.6 | 14.768, 1932 | 1.125, 15 | 1.575, 17 | 9.5 |
| history | `load_profile_of_tariff` | 0.338, 1.3 |  | 0.732, 6.3 | 0.819, 6 | 2.2 |
| history | `voltage_statistics_per_region` | 0.158, 1.9 |  | 1.409, 10 | 1.626, 10 | 8.9 |
| history | `data_quality_per_substation` | 0.086, 1.2 | 9.956, 1326 | 0.811, 6.2 | 0.795, 6.4 | 9.2 |
| history | `largest_consumers` | 0.101, 2.1 |  | 0.872, 26 | 0.938, 26 | 8.6 |
| history | `system_peak_hours` | 0.240, 37 |  | 6.708, 1037 | 5.954, 1182 | 24.8 |
| history | `voltage_histogram` | 0.202, 0.7 | 7.613, 588 | 0.773, 6.7 | 0.839, 6.8 | 3.8 |
| history | `monthly_history_of_meter` | 0.081, 1.1 |  | 0.210, 6.2 | 0.129, 6.5 | 1.6 |
| history | `monthly_faults_per_cause` | 0.097, 1.1 |  | 2.338, 31 | 3.516, 32 | 24.1 |
| history | `worst_sections` | 0.111, 1.1 | 7.278, 1109 | 0.555, 12 | 1.107, 12 | 5.0 |
| history | `interruptions_by_region_and_severity` | 0.105, 1.4 |  | 0.900, 5.8 | 1.237, 5.8 | 8.6 |
| history | `faulted_sections_per_cause` | 0.085, 1.1 |  | 0.380, 4.3 | 0.924, 4.4 | 4.5 |
| history | `switch_operations_by_weekday` | 0.114, 1.1 | 9.115, 1052 | 1.435, 12 | 2.098, 11 | 12.6 |
| series | `reading_gaps` | 0.635, 3 |  | 12.996, 5.1 | 1.291, 5.1 | 2.0 |
| series | `duplicate_readings` | 0.369, 2.2 |  | 10.405, 7.5 | 3.817, 7.5 | 10.3 |
| series | `median_load_per_meter` | 0.891, 6.9 | 20.999, 1940 | 4.511, 9.3 | 1.749, 9.2 | 2.0 |
| series | `low_voltage_percentile_per_feeder` | 0.585, 52 |  | 4.299, 8.1 | 2.447, 8.4 | 4.2 |
| series | `repeated_faults` | 0.557, 2.6 |  | 20.611, 5.6 | 4.116, 5.8 | 7.4 |
| series | `switch_state_at_fault` | 0.647, 3.5 | miss, 3004 | miss, 4.8 | 5.469, 5 | 8.5 |
| series | `trips_after_faults` | 0.876, 33 |  | 5.142, 5.7 | 3.958, 5.9 | 4.5 |
| series | `mean_daily_peak_per_tariff` | 0.449, 4.4 |  | 2.439, 6.5 | 3.659, 6.4 | 5.4 |
| series | `voltage_load_correlation` | 1.025, 103 | 5.784, 695 | 1.629, 5.2 | 1.684, 5.2 | 1.6 |
| series | `jumps_against_previous_week` | 1.404, 22 |  | 11.050, 6.4 | 23.860, 6.6 | 7.9 |
| series | `spikes_above_moving_sum` | 0.884, 5.8 |  | 17.075, 5.1 | 6.878, 5.2 | 7.8 |
| series | `longest_open_switches` | 0.737, 11 | miss, 1383 | 15.182, 9.4 | 3.524, 8.7 | 4.8 |
| transfer | `feeder_peaks_of_region` | 0.613, 108 |  | 0.667, 5.9 | 1.070, 5.9 | 1.1 |
| transfer | `monthly_total_per_meter` | 0.553, 118 |  | 3.061, 435 | 3.218, 433 | 5.5 |
| transfer | `billing_reconciliation` | 0.456, 73 | 8.859, 1519 | 1.798, 422 | 1.877, 440 | 3.9 |
| transfer | `load_per_meter_model` | 0.091, 0.9 |  | 4.787, 424 | 1.851, 426 | 20.3 |
| transfer | `debt_per_region` | 0.383, 80 |  | 0.431, 68 | 0.439, 68 | 1.1 |
| transfer | `repair_cost_per_fault` | 0.205, 22 | 12.263, 2235 | 0.458, 65 | 0.683, 65 | 2.2 |
| transfer | `export_of_feeder` | 1.812, 372 |  | 6.913, 1666 | 7.010, 1658 | 3.8 |

## 64 nodes of the reference mix

Seed 31877, and cutwise `ff5fa7ce`. The nodes shared 32 cores. ClickHouse and PostgreSQL ran on another machine of that kind, and PostgreSQL on 8 of its cores beside other work. An empty cell was not reached within the time that its run had.

| Class | Shape | cutwise | ClickHouse | PostgreSQL | Trino | DuckDB | chDB | Speedup |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| load | `load_per_region` | 0.191, 2 | 1.142, 148 | miss, 659 | 28.997, 6956 | 0.444, 92 | 0.484, 101 | 2.3 |
| marginal | `failure_in_storm` | 0.196, 1 | 0.443, 82 | 13.825, 412 | 10.228, 1746 | 0.387, 84 | 0.394, 84 | 2.0 |
| load | `load_per_substation` | 0.197, 1.5 | 1.107, 146 | miss, 661 | 28.117, 6231 | 0.431, 91 | 0.474, 99 | 2.2 |
| marginal | `feeders_after_transformer_failure` | 0.206, 1.2 | 0.443, 82 | 13.793, 412 | 6.270, 1386 | 0.387, 84 | 0.388, 84 | 1.9 |
| load | `revenue_per_customer_class` | 0.185, 1.6 | 0.816, 134 | miss, 691 |  | 0.510, 115 | 0.551, 125 | 2.8 |
| pinned | `load_per_meter_model` | 0.186, 1.1 | 0.665, 127 | 12.510, 558 |  | 0.510, 100 | 0.574, 107 | 2.7 |
| pinned | `debt_per_meter_model` | 0.145, 3.7 | 0.234, 5 | 0.438, 25 |  | 0.185, 5.1 | 0.187, 4.8 | 1.3 |
| load | `top_meters` | 0.185, 1.3 | 0.426, 76 | 13.876, 338 |  | 0.286, 51 | 0.323, 60 | 1.5 |
| monitoring | `voltage_sags_per_quality` | 0.168, 0.8 | 0.323, 29 | 13.370, 37 |  | 0.185, 10 | 0.191, 10 | 1.1 |
| pinned | `load_of_customer` | 0.184, 0.8 | 0.508, 54 | 0.253, 14 |  | 0.332, 18 | 0.336, 18 | 1.4 |
| monitoring | `faults_per_cause` | 0.177, 1 | 0.337, 31 | 13.410, 37 |  | 0.201, 11 | 0.201, 11 | 1.1 |
| marginal | `storm_from_outages` | 0.169, 1.4 | 0.453, 82 | 13.817, 413 |  | 0.386, 84 | 0.392, 84 | 2.3 |
| marginal | `supply_after_upstream_outage` | 0.172, 1.5 | 0.441, 82 | 13.789, 412 |  | 0.388, 84 | 0.391, 84 | 2.3 |
| monitoring | `readings_of_meter` | 0.166, 0.9 | 0.329, 30 | 13.338, 37 |  | 0.180, 9.6 | 0.187, 9.6 | 1.1 |
| pinned | `repair_cost_per_region` | 0.186, 3 | 0.647, 65 | 18.432, 95 |  | 0.242, 22 | 0.249, 22 | 1.3 |
| monitoring | `suspect_meter_count` | 0.172, 1.3 | 0.328, 29 | 13.349, 36 |  | 0.186, 10 | 0.192, 10 | 1.1 |
| load | `voltage_per_district` | 0.200, 1.5 | 1.137, 151 | miss, 750 |  | 0.444, 94 | 0.494, 106 | 2.2 |
| pinned | `billing_per_day` | 0.105, 0.6 | 0.137, 1.9 | 0.146, 1.8 |  | 0.108, 0.6 | 0.118, 0.6 | 1.0 |
| pinned | `orders_on_faulted_sections` | 0.187, 1.7 | 0.376, 38 | 11.194, 46 |  | 0.222, 12 | 0.227, 12 | 1.2 |
| pinned | `load_of_postcode` | 0.190, 1.1 | 0.636, 120 | 12.636, 556 |  | 0.433, 34 | 0.436, 34 | 2.3 |
| path | `fault_pairs_per_cause` | 0.199, 1.3 | 1.004, 82 | miss, 85 |  | 0.232, 28 | 0.237, 28 | 1.2 |
| monitoring | `latest_faults` | 0.177, 1.4 | 0.346, 29 | 17.810, 37 |  | 0.197, 10 | 0.203, 10 | 1.1 |
| pinned | `orders_of_debtors` | 0.138, 1.4 | 0.219, 3.4 | 0.397, 18 |  | 0.168, 2.7 | 0.172, 2.7 | 1.2 |
| pinned | `debtor_with_costly_order` | 0.117, 0.9 | 0.334, 3.8 | 0.314, 2.2 |  | 0.299, 1 | 0.301, 1 | 2.6 |

## What went wrong

- **Trino's first run at full size** missed 11 of 34 queries before it was stopped, among them the first six, each of which kept a link full for 30 s. The others took 0.9 to 26 s. Traffic left by `ANALYZE` and earlier
  queries was the probable cause. The reported run waits for drained links before each query, has one task for each intermediate stage, and fetches task statistics every 10 s instead of 3 s. The changes were not timed one by one.
- **Trino on 64 nodes** runs, in 38 GiB of memory. It finished 4 queries in a run of 270 s, most of which went to its start and `ANALYZE`. `failure_in_storm`, a plain scan, puts 1.7 MB on the busiest link,
  where the hand-written plan puts 84 kB.
- **Trino on 640 nodes** was not run. At 0.6 GiB a worker, it needs three such machines. Its control traffic grows with the workers, so ten times the bytes above would take 55 s or more on that link.
- **ClickHouse with `max_threads = 1`** took 4.6 to 9.6 s for most queries that gather plain rows, which is a round trip for each shard in turn. Without link delay, that setting had cost little. The reported run has a thread for each shard.
- **PostgreSQL** takes 11 s or more for every query that reads all 64 nodes, whatever its bytes. That matches several round trips to each server in turn.
- **640 nodes on one machine,** with full-size keys and two weeks of history, gave no result. The DuckDB servers failed to fork: each process has up to 260 threads (`async_threads`), which probably exceeded the limit on process ids. cutwise was not
  ready within the run's 300 s, of which seeding takes an unknown part.
