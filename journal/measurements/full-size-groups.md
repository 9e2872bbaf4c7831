# Full size with job groups, time windows and per-key kernels

The set-up is that of [the previous run](full-size-shuffle.md), on other virtual machines. Each figure is one run, and no answer was wrong. Neither seed was used for tuning.

| Run | Commit | Seed | Links |
| --- | --- | --- | --- |
| C | `9ea206fd` | 91030, with UUIDs as variable names | 2 Mbit/s, 5 ms |
| D | `56c4a3fa` | 62847 | real |
| E | `caf47268` | 62847 | 2 Mbit/s, 5 ms |

The questions: do [the storm's changes](../design/storm-load.md) hold when each node has its whole history to scan, what bounds a panel once queries start as groups, and what do writes to 640 homes cost?

## Where the time goes (run E, first runs)

Times are seconds. Triples are the times until half, 90% and all of the nodes had finished a phase. Shares are of all nodes' time until 90% had computed.

| Query | Took | Limit | Attempts | Arrived | Pinned | Computed | Finished | Computing | Sending | Disk | Waiting for | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `load_per_region` | 0.24 | 0.12 | 1 | 0.06, 0.08, 0.12 | 0.06, 0.08, 0.12 | 0.10, 0.12, 0.23 | 0.24, 0.27, 0.34 | 2% | 2% | 0% | job 48%, peer 46%, core 2% | s402, 25.0 ms beyond the latency between it and s495 |
| `three_linked_faults` | 0.28 | 0.15 | 1 | 0.09, 0.10, 0.13 | 0.09, 0.10, 0.13 | 0.13, 0.15, 0.18 | 0.28, 0.31, 0.41 | 1% | 2% | 0% | job 50%, peer 46% | s426, 20.5 ms beyond the latency between it and s434 |
| `linked_fault_pairs_per_cause` | 0.25 | 0.11 | 1 | 0.07, 0.09, 0.11 | 0.07, 0.09, 0.12 | 0.10, 0.12, 0.15 | 0.25, 0.28, 0.33 | 2% | 3% | 0% | job 53%, peer 43% | s078, 25.3 ms beyond the latency between it and s576 |
| `latest_faults` | 0.26 | 0.12 | 1 | 0.08, 0.10, 0.12 | 0.09, 0.10, 0.12 | 0.12, 0.14, 0.17 | 0.26, 0.29, 0.35 | 1% | 4% | 0% | job 48%, peer 48% | s399, 8.7 ms beyond the latency between it and s065 |
| `readings_of_meter` | 0.19 | 0.12 | 1 | 0.06, 0.08, 0.10 | 0.06, 0.08, 0.10 | 0.06, 0.08, 0.10 | 0.08, 0.12, 0.18 | 0% | 2% | 0% | job 75%, peer 23% | s587, 8.9 ms beyond the latency between it and s046 |
| `voltage_sags_per_substation` | 0.25 | 0.12 | 1 | 0.07, 0.08, 0.11 | 0.07, 0.08, 0.11 | 0.09, 0.12, 0.24 | 0.24, 0.28, 0.36 | 1% | 3% | 0% | job 52%, peer 43% | s518, 23.3 ms beyond the latency between it and s317 |
| `faults_per_cause` | 0.22 | 0.11 | 1 | 0.05, 0.07, 0.16 | 0.05, 0.07, 0.16 | 0.05, 0.07, 0.16 | 0.07, 0.11, 0.22 | 1% | 2% | 0% | job 70%, peer 27% | s323, 91.6 ms beyond the latency between it and s476 |
| `most_loaded_feeders` | 0.19 | 0.11 | 1 | 0.05, 0.06, 0.09 | 0.05, 0.06, 0.09 | 0.07, 0.09, 0.11 | 0.22, 0.25, 0.30 | 2% | 4% | 0% | job 51%, peer 43% | s566, 8.0 ms beyond the latency between it and s390 |
| `top_meters` | 0.20 | 0.11 | 1 | 0.05, 0.06, 0.09 | 0.05, 0.06, 0.09 | 0.07, 0.09, 0.11 | 0.22, 0.25, 0.30 | 2% | 3% | 0% | job 50%, peer 44% | s082, 18.7 ms beyond the latency between it and s466 |
| `silent_meters_per_tariff` | 0.20 | 0.12 | 1 | 0.06, 0.08, 0.10 | 0.06, 0.08, 0.10 | 0.08, 0.10, 0.12 | 0.21, 0.24, 0.29 | 1% | 3% | 0% | job 59%, peer 37% | s317, 11.9 ms beyond the latency between it and s082 |
| `hourly_load_of_region` | 0.24 | 0.11 | 1 | 0.07, 0.09, 0.10 | 0.07, 0.09, 0.10 | 0.12, 0.14, 0.16 | 0.24, 0.27, 0.33 | 1% | 4% | 0% | peer 52%, job 43% | s518, 16.7 ms beyond the latency between it and s317 |
| `busiest_switches` | 0.23 | 0.12 | 1 | 0.06, 0.08, 0.11 | 0.06, 0.08, 0.11 | 0.08, 0.10, 0.13 | 0.22, 0.26, 0.31 | 2% | 3% | 0% | job 57%, peer 38% | s317, 22.8 ms beyond the latency between it and s082 |
| `open_switches_per_kind` | 0.21 | 0.11 | 1 | 0.06, 0.07, 0.10 | 0.06, 0.07, 0.10 | 0.08, 0.10, 0.12 | 0.24, 0.27, 0.33 | 1% | 3% | 0% | job 55%, peer 40% | s216, 19.3 ms beyond the latency between it and s070 |
| `suspect_meter_count` | 0.22 | 0.11 | 1 | 0.05, 0.07, 0.12 | 0.05, 0.07, 0.12 | 0.07, 0.09, 0.14 | 0.26, 0.29, 0.35 | 1% | 3% | 0% | job 60%, peer 36% | s002, 43.4 ms beyond the latency between it and s352 |
| `revenue_per_customer_class` | 0.24 | 0.13 | 1 | 0.06, 0.08, 0.13 | 0.06, 0.08, 0.13 | 0.09, 0.11, 0.14 | 0.26, 0.30, 0.37 | 2% | 3% | 0% | job 55%, peer 40% | s519, 39.2 ms beyond the latency between it and s002 |
| `daily_load_of_customer` | 0.24 | 0.12 | 1 | 0.06, 0.07, 0.11 | 0.06, 0.07, 0.11 | 0.13, 0.15, 0.16 | 0.14, 0.17, 0.23 | 2% | 1% | 0% | peer 60%, job 36% | s019, 14.3 ms beyond the latency between it and s582 |
| `load_of_postcode` | 0.29 | 0.11 | 1 | 0.06, 0.07, 0.13 | 0.06, 0.07, 0.13 | 0.15, 0.17, 0.20 | 0.16, 0.20, 0.29 | 1% | 4% | 0% | peer 64%, job 32% | s061, 21.8 ms beyond the latency between it and s545 |
| `orders_on_faulted_sections` | 0.25 | 0.11 | 1 | 0.05, 0.06, 0.09 | 0.05, 0.06, 0.09 | 0.05, 0.07, 0.19 | 0.08, 0.14, 0.25 | 1% | 3% | 0% | job 64%, peer 32% | s396, 8.1 ms beyond the latency between it and s065 |
| `faults_of_nearby_nodes` | 0.02 | 0.01 | 1 | 0.01, 0.01, 0.01 | 0.01, 0.01, 0.01 | 0.01, 0.01, 0.01 | 0.01, 0.02, 0.02 | 7% | 2% | 0% | job 71%, peer 19% | s163, 2.1 ms beyond the latency between it and s155 |
| `load_against_previous_day` | 0.21 | 0.11 | 1 | 0.05, 0.07, 0.11 | 0.05, 0.07, 0.11 | 0.08, 0.10, 0.21 | 0.22, 0.25, 0.31 | 3% | 3% | 0% | job 47%, peer 46% | s287, 13.4 ms beyond the latency between it and s033 |
| `load_of_unlisted_meters` | 0.24 | 0.11 | 1 | 0.06, 0.07, 0.12 | 0.06, 0.07, 0.12 | 0.08, 0.10, 0.16 | 0.26, 0.29, 0.36 | 1% | 3% | 0% | job 55%, peer 40% | s553, 39.1 ms beyond the latency between it and s061 |
| `fault_free_length_per_region` | 0.22 | 0.12 | 1 | 0.06, 0.08, 0.13 | 0.06, 0.08, 0.13 | 0.08, 0.10, 0.22 | 0.23, 0.26, 0.32 | 1% | 3% | 0% | job 55%, peer 40% | s294, 19.4 ms beyond the latency between it and s310 |
| `unpaid_invoices_per_day` | 0.12 | 0.08 | 1 | 0.03, 0.06, 0.06 | 0.06, 0.06, 0.06 | 0.09, 0.12, 0.12 | 0.09, 0.12, 0.12 | 0% | 2% | 0% | peer 71%, job 26% | s198, 6.3 ms beyond the latency between it and s581 |
| `failure_in_storm` | 0.48 | 0.11 | 1 | 0.05, 0.06, 0.09 | 0.05, 0.06, 0.09 | 0.05, 0.07, 0.28 | 0.50, 0.53, 0.61 | 0% | 2% | 0% | job 65%, peer 32% | s226, 93.6 ms beyond the latency between it and s499 |
| `poles_after_supply_failure` | 0.39 | 0.14 | 1 | 0.08, 0.10, 0.12 | 0.08, 0.10, 0.12 | 0.08, 0.10, 0.38 | 0.46, 0.50, 0.59 | 0% | 2% | 0% | job 78%, peer 20% | s345, 19.0 ms beyond the latency between it and s390 |
| `storm_from_outages` | 0.36 | 0.12 | 1 | 0.06, 0.08, 0.10 | 0.06, 0.08, 0.10 | 0.07, 0.08, 0.23 | 0.36, 0.39, 0.48 | 0% | 2% | 0% | job 72%, peer 25% | s499, 14.0 ms beyond the latency between it and s226 |
| `supply_under_live_evidence` | 0.47 | 0.11 | 1 | 0.05, 0.07, 0.09 | 0.05, 0.07, 0.09 | 0.22, 0.24, 0.46 | 0.52, 0.56, 0.62 | 0% | 2% | 0% | peer 77%, job 21% | s410, 18.8 ms, mostly stall |
| `prior_of_poles` | 0.36 | 0.11 | 1 | 0.05, 0.06, 0.10 | 0.05, 0.06, 0.10 | 0.05, 0.07, 0.36 | 0.41, 0.45, 0.51 | 0% | 2% | 0% | job 66%, peer 32% | s336, 22.0 ms beyond the latency between it and s020 |
| `supply_after_inspection` | 0.39 | 0.11 | 1 | 0.06, 0.07, 0.09 | 0.06, 0.07, 0.09 | 0.06, 0.08, 0.38 | 0.45, 0.48, 0.54 | 0% | 2% | 0% | job 70%, peer 27% | s057, 24.4 ms beyond the latency between it and s425 |
| `yearly_load_per_region` | 0.35 | 0.18 | 1 | 0.08, 0.10, 0.14 | 0.08, 0.10, 0.14 | 0.12, 0.15, 0.35 | 0.30, 0.33, 0.39 | 6% | 2% | 0% | job 46%, peer 44% | s160, 130.6 ms, mostly core wait |
| `monthly_revenue_per_class` | 0.39 | 0.18 | 1 | 0.06, 0.08, 0.14 | 0.06, 0.08, 0.14 | 0.11, 0.22, 0.39 | 0.34, 0.37, 0.43 | 6% | 2% | 0% | peer 65%, job 25% | s536, 154.8 ms, mostly computing: 86.7 ms of CPU time and 57199241 stored rows, against medians of 11.6 ms and 10887694 |
| `load_profile_of_tariff` | 0.70 | 0.19 | 1 | 0.07, 0.10, 0.14 | 0.07, 0.10, 0.14 | 0.15, 0.27, 0.60 | 0.27, 0.38, 0.69 | 24% | 1% | 1% | peer 47%, job 24%, core 3% | s390, 446.7 ms, mostly computing: 439.5 ms of CPU time and 45600436 stored rows, against medians of 52.9 ms and 10887694 |
| `voltage_statistics_per_region` | 0.42 | 0.30 | 1 | 0.05, 0.08, 0.12 | 0.05, 0.08, 0.12 | 0.12, 0.17, 0.42 | 0.26, 0.29, 0.42 | 12% | 2% | 0% | peer 53%, job 29%, core 3% | s615, 231.2 ms, mostly core wait |
| `data_quality_per_substation` | 0.44 | 0.19 | 1 | 0.06, 0.08, 0.15 | 0.06, 0.08, 0.15 | 0.10, 0.14, 0.43 | 0.37, 0.41, 0.47 | 5% | 2% | 0% | peer 51%, job 39% | s433, 170.8 ms, mostly core wait |
| `largest_consumers` | 0.28 | 0.18 | 1 | 0.06, 0.08, 0.12 | 0.06, 0.08, 0.12 | 0.09, 0.12, 0.27 | 0.26, 0.30, 0.37 | 6% | 5% | 0% | peer 44%, job 44% | s536, 86.5 ms, mostly core wait |
| `system_peak_hours` | 0.52 | 0.19 | 1 | 0.06, 0.08, 0.11 | 0.06, 0.08, 0.11 | 0.19, 0.30, 0.52 | 0.19, 0.30, 0.52 | 5% | 37% | 0% | peer 37%, job 19% | s124, 93.5 ms beyond the latency between it and s102 |
| `voltage_histogram` | 0.43 | 0.18 | 1 | 0.07, 0.09, 0.14 | 0.07, 0.09, 0.14 | 0.11, 0.18, 0.38 | 0.16, 0.26, 0.43 | 21% | 1% | 0% | peer 41%, job 34%, core 3% | s615, 247.5 ms, mostly computing: 130.7 ms of CPU time and 52540271 stored rows, against medians of 27.3 ms and 10886484 |
| `monthly_history_of_meter` | 0.19 | 0.11 | 1 | 0.05, 0.07, 0.10 | 0.05, 0.07, 0.10 | 0.05, 0.07, 0.10 | 0.07, 0.11, 0.19 | 2% | 1% | 0% | job 69%, peer 28% | s065, 13.8 ms beyond the latency between it and s461 |
| `monthly_faults_per_cause` | 0.25 | 0.18 | 1 | 0.06, 0.09, 0.13 | 0.06, 0.09, 0.13 | 0.08, 0.14, 0.25 | 0.09, 0.15, 0.25 | 4% | 2% | 0% | peer 49%, job 44% | s536, 71.2 ms, mostly core wait |
| `worst_sections` | 0.27 | 0.18 | 1 | 0.05, 0.07, 0.15 | 0.05, 0.07, 0.15 | 0.09, 0.11, 0.17 | 0.27, 0.30, 0.39 | 7% | 3% | 0% | peer 46%, job 44% | s317, 34.7 ms beyond the latency between it and s082 |
| `interruptions_by_region_and_severity` | 0.29 | 0.18 | 1 | 0.06, 0.09, 0.14 | 0.06, 0.09, 0.14 | 0.10, 0.14, 0.28 | 0.26, 0.29, 0.39 | 8% | 3% | 0% | peer 49%, job 39% | s396, 38.0 ms beyond the latency between it and s065 |
| `faulted_sections_per_cause` | 0.25 | 0.19 | 1 | 0.06, 0.08, 0.11 | 0.06, 0.08, 0.11 | 0.09, 0.12, 0.17 | 0.26, 0.29, 0.38 | 6% | 2% | 0% | job 48%, peer 43% | s468, 51.3 ms, mostly core wait |
| `switch_operations_by_weekday` | 0.31 | 0.18 | 1 | 0.05, 0.08, 0.15 | 0.05, 0.08, 0.15 | 0.09, 0.13, 0.23 | 0.26, 0.30, 0.36 | 10% | 2% | 0% | peer 43%, job 42%, core 2% | s615, 127.9 ms, mostly core wait |
| `reading_gaps` | 2.28 | 0.23 | 1 | 0.06, 0.08, 0.11 | 0.06, 0.08, 0.11 | 0.43, 0.63, 2.23 | 0.49, 0.71, 2.27 | 21% | 1% | 0% | peer 67%, job 9%, core 2% | s536, 2137.2 ms, mostly computing: 845.5 ms of CPU time and 57192671 stored rows, against medians of 87.7 ms and 10886484 |
| `duplicate_readings` | 3.55 | 0.20 | 1 | 0.06, 0.08, 0.11 | 0.06, 0.08, 0.11 | 0.30, 0.45, 3.49 | 0.35, 1.09, 3.55 | 15% | 1% | 0% | peer 68%, job 12%, core 4% | s075, 3355.3 ms, mostly computing: 3295.0 ms of CPU time and 54322071 stored rows, against medians of 52.2 ms and 10886484 |
| `median_load_per_meter` | 1.33 | 0.41 | 1 | 0.06, 0.08, 0.14 | 0.06, 0.08, 0.14 | 0.60, 0.90, 1.26 | 0.70, 1.02, 1.33 | 19% | 1% | 0% | peer 70%, job 6%, core 4% | s615, 1086.0 ms, mostly core wait |
| `low_voltage_percentile_per_feeder` | 1.12 | 0.42 | 1 | 0.07, 0.09, 0.14 | 0.07, 0.09, 0.14 | 0.98, 1.00, 1.04 | 0.99, 1.03, 1.12 | 5% | 1% | 0% | peer 86%, job 6% | s615, 572.3 ms, mostly core wait |
| `repeated_faults` | 1.05 | 0.22 | 1 | 0.06, 0.08, 0.12 | 0.07, 0.09, 0.12 | 0.45, 0.66, 0.98 | 0.51, 0.79, 1.04 | 20% | 1% | 0% | peer 67%, job 9%, core 2% | s615, 829.1 ms, mostly computing: 509.1 ms of CPU time and 52983303 stored rows, against medians of 91.3 ms and 10950501 |
| `switch_state_at_fault` | 0.97 | 0.33 | 1 | 0.07, 0.09, 0.14 | 0.07, 0.09, 0.14 | 0.28, 0.48, 0.91 | 0.43, 0.68, 0.97 | 22% | 1% | 0% | peer 61%, job 12%, core 3% | s002, 410.4 ms, mostly computing: 430.9 ms of CPU time and 76715857 stored rows, against medians of 69.2 ms and 21929471 |
| `trips_after_faults` | 1.41 | 0.36 | 2 | 0.52, 0.54, 0.59 | 0.52, 0.54, 0.59 | 0.68, 0.91, 1.33 | 0.84, 1.13, 1.40 | 24% | 10% | 0% | peer 49%, job 15%, core 3% | s499, 566.8 ms, mostly computing: 501.0 ms of CPU time and 119947711 stored rows, against medians of 78.3 ms and 21929471 |
| `mean_daily_peak_per_tariff` | 1.00 | 0.22 | 1 | 0.07, 0.09, 0.12 | 0.07, 0.09, 0.12 | 0.34, 0.52, 0.93 | 0.40, 0.66, 0.99 | 17% | 1% | 1% | peer 66%, job 12%, core 4% | s002, 747.5 ms, mostly core wait |
| `voltage_load_correlation` | 1.11 | 0.66 | 1 | 0.06, 0.09, 0.13 | 0.06, 0.09, 0.13 | 0.54, 0.81, 1.04 | 0.67, 0.98, 1.11 | 28% | 1% | 0% | peer 61%, job 7%, core 3% | s009, 938.0 ms, mostly computing: 930.5 ms of CPU time and 57841914 stored rows, against medians of 163.5 ms and 10886514 |
| `jumps_against_previous_week` | 1.48 | 0.24 | 1 | 0.08, 0.11, 0.14 | 0.08, 0.11, 0.14 | 0.48, 0.99, 1.41 | 0.68, 1.25, 1.48 | 31% | 1% | 0% | peer 57%, job 7%, core 3% | s499, 1294.2 ms, mostly computing: 1080.5 ms of CPU time and 59392872 stored rows, against medians of 215.4 ms and 10886514 |
| `spikes_above_moving_sum` | 1.30 | 0.24 | 1 | 0.08, 0.10, 0.12 | 0.08, 0.10, 0.12 | 0.57, 0.83, 1.21 | 0.71, 0.95, 1.30 | 24% | 1% | 0% | peer 64%, job 9%, core 2% | s412, 955.6 ms, mostly computing: 736.3 ms of CPU time and 52740105 stored rows, against medians of 134.9 ms and 10886514 |
| `longest_open_switches` | 1.16 | 0.24 | 1 | 0.07, 0.09, 0.13 | 0.07, 0.09, 0.13 | 0.28, 0.62, 1.08 | 0.55, 0.79, 1.15 | 26% | 1% | 0% | peer 61%, job 10%, core 2% | s265, 956.4 ms, mostly computing: 782.5 ms of CPU time and 56364069 stored rows, against medians of 110.2 ms and 10990703 |
| `feeder_peaks_of_region` | 2.00 | 1.69 | 1 | 0.08, 0.10, 0.11 | 0.08, 0.10, 0.11 | 0.55, 1.29, 1.91 | 1.30, 1.39, 2.00 | 1% | 5% | 0% | peer 89%, job 4% | s633, 1276.8 ms beyond the latency between it and s099 |
| `monthly_total_per_meter` | 9.88 | 8.47 | 1 | 0.06, 0.10, 0.13 | 0.06, 0.10, 0.13 | 0.09, 2.89, 9.19 | 1.66, 2.99, 9.19 | 1% | 14% | 0% | peer 82%, job 2% | s016, 7090.7 ms beyond the latency between it and s369 |
| `billing_reconciliation` | 1.82 | 4.02 | 1 | 0.07, 0.09, 0.12 | 0.07, 0.09, 0.12 | 0.88, 1.16, 1.82 | 1.01, 1.34, 1.82 | 4% | 27% | 0% | peer 64%, job 5% | s499, 161.7 ms beyond the latency between it and s382 |
| `load_per_meter_model` | 0.26 | 3.10 | 1 | 0.06, 0.08, 0.10 | 0.06, 0.08, 0.10 | 0.14, 0.16, 0.18 | 0.17, 0.22, 0.33 | 1% | 1% | 0% | peer 62%, job 35% | s515, 9.0 ms beyond the latency between it and s180 |
| `debt_per_region` | 5.45 | 4.00 | 1 | 0.06, 0.07, 0.12 | 0.06, 0.07, 0.12 | 1.28, 1.40, 5.39 | 1.34, 1.50, 5.45 | 0% | 39% | 0% | peer 57%, job 3% | s632, 3488.2 ms beyond the latency between it and s464 |
| `repair_cost_per_fault` | 2.11 | 1.24 | 1 | 0.09, 0.11, 0.15 | 0.09, 0.11, 0.15 | 0.17, 0.21, 2.03 | 0.31, 0.66, 2.10 | 3% | 11% | 0% | peer 50%, job 34% | s368, 586.1 ms beyond the latency between it and s132 |
| `export_of_feeder` | 2.36 | 0.70 | 2 | 0.26, 0.28, 0.31 | 0.26, 0.28, 0.31 | 0.29, 0.31, 2.11 | 0.44, 0.48, 2.11 | 0% | 5% | 0% | peer 47%, job 47% | s479, 1571.0 ms beyond the latency between it and s399 |

| Class | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 23 | 0 | 0.229 | 0.256 | 0.293 | 0.293 | 0.11 | 1.9, 2.7 |
| Marginals | 6 | 0 | 0.388 | 0.480 | 0.480 | 0.480 | 0.11 | 3.3, 4.4 |
| Mergeable aggregates over the whole history | 14 | 0 | 0.307 | 0.524 | 0.699 | 0.699 | 0.18 | 1.7, 3.6 |
| Windows, percentiles and self-joins by key | 12 | 0 | 1.158 | 2.278 | 3.553 | 3.553 | 0.24 | 4.5, 17.9 |
| Queries that must move many bytes | 7 | 0 | 2.106 | 9.880 | 9.880 | 9.880 | 3.10 | 1.2, 3.4 |
| All of these with a limit under 1 s | 56 | 0 | 0.285 | 1.330 | 3.553 | 3.553 | 0.13 | 2.1, 17.9 |
| Writes | 3726 | 0 | 0.032 | 0.046 | 0.076 | 0.223 |  |  |

## Peak and screens (run E)

| Query | Took | Limit | Attempts | Arrived | Pinned | Computed | Finished | Computing | Sending | Disk | Waiting for | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `monthly_total_per_meter` | 6.80 | 2.89 | 1 | 0.05, 0.08, 0.11 | 0.05, 0.08, 0.11 | 0.09, 6.04, 6.36 | 5.42, 6.04, 6.36 | 1% | 5% | 0% | peer 93% | s078, 2019.9 ms, mostly core wait |
| `trips_after_faults` | 4.01 | 0.36 | 1 | 0.07, 0.09, 0.12 | 0.07, 0.09, 0.12 | 0.31, 0.74, 3.93 | 0.40, 0.99, 4.01 | 19% | 6% | 0% | peer 58%, job 9%, core 8% | s636, 3723.1 ms, mostly core wait |
| `longest_open_switches` | 3.85 | 0.24 | 1 | 0.06, 0.09, 0.18 | 0.06, 0.09, 0.18 | 0.31, 1.15, 3.75 | 0.96, 1.32, 3.85 | 14% | 0% | 0% | peer 72%, core 8%, job 5% | s078, 3470.0 ms, mostly core wait |
| `duplicate_readings` | 3.74 | 0.20 | 1 | 0.06, 0.08, 0.14 | 0.06, 0.08, 0.14 | 0.29, 0.46, 3.63 | 0.36, 2.75, 3.74 | 14% | 1% | 0% | peer 68%, job 12%, core 5% | s636, 3296.9 ms, mostly core wait |

| Class | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 120 | 0 | 0.267 | 0.542 | 0.878 | 0.880 | 0.11 | 2.4, 10.3 |
| Marginals | 24 | 0 | 0.472 | 0.971 | 1.254 | 1.254 | 0.11 | 4.0, 11.4 |
| Mergeable aggregates over the whole history | 36 | 0 | 0.363 | 0.935 | 2.574 | 2.574 | 0.18 | 2.0, 14.1 |
| Windows, percentiles and self-joins by key | 14 | 0 | 3.221 | 3.849 | 4.009 | 4.009 | 0.24 | 9.6, 18.8 |
| Queries that must move many bytes | 6 | 0 | 1.971 | 6.798 | 6.798 | 6.798 | 2.89 | 1.4, 2.5 |
| All of these with a limit under 1 s | 195 | 0 | 0.317 | 0.996 | 3.849 | 4.009 | 0.12 | 2.6, 18.8 |
| Writes | 29267 | 0 | 0.020 | 0.042 | 0.106 | 0.668 |  |  |

With screens:

| Class | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 120 | 0 | 0.207 | 0.338 | 0.925 | 0.977 | 0.11 | 1.8, 7.7 |
| Marginals | 24 | 0 | 0.375 | 0.600 | 0.657 | 0.657 | 0.11 | 3.4, 6.0 |
| Mergeable aggregates over the whole history | 36 | 0 | 0.271 | 0.720 | 1.039 | 1.039 | 0.19 | 1.4, 6.3 |
| Windows, percentiles and self-joins by key | 14 | 0 | 1.490 | 3.326 | 4.811 | 4.811 | 0.24 | 4.0, 24.2 |
| Queries that must move many bytes | 6 | 0 | 0.923 | 2.642 | 2.642 | 2.642 | 2.89 | 0.7, 1.2 |
| All of these with a limit under 1 s | 195 | 0 | 0.246 | 0.780 | 3.326 | 4.811 | 0.12 | 1.9, 24.2 |
| Panels | 4000 | 0 | 0.753 | 1.006 | 1.142 | 1.175 |  |  |
| Writes | 28455 | 0 | 0.019 | 0.037 | 0.073 | 0.250 |  |  |

The screens ran after the peak, with warm caches.

## Run C

80 nodes were killed when the index of the variables was 18% built. After their restart, all 62 first runs were exact, with marginals at 0.36 s (slowest 0.50 s).

| Class | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 23 | 0 | 0.238 | 0.309 | 0.383 | 0.383 | 0.11 | 2.0, 3.5 |
| Marginals | 6 | 0 | 0.359 | 0.498 | 0.498 | 0.498 | 0.11 | 3.1, 3.9 |
| Mergeable aggregates over the whole history | 14 | 0 | 0.487 | 0.737 | 1.233 | 1.233 | 0.18 | 2.4, 6.8 |
| Windows, percentiles and self-joins by key | 12 | 0 | 1.255 | 2.333 | 2.446 | 2.446 | 0.24 | 5.2, 10.7 |
| Queries that must move many bytes | 7 | 0 | 2.251 | 5.143 | 5.143 | 5.143 | 2.89 | 1.4, 2.4 |
| All of these with a limit under 1 s | 56 | 0 | 0.383 | 1.663 | 2.446 | 2.446 | 0.13 | 2.5, 10.7 |
| Writes | 4121 | 0 | 0.033 | 0.053 | 0.105 | 0.284 |  |  |

Its panels took 0.97 s (p99 2.5 s). Traces showed about 0.4 s of waiting for the largest nodes' cores, where each coordinator's copy of a scan ran separately. Run E shares those scans, and has other changes too.

## Real links at peak (run D)

| Class | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 120 | 0 | 0.578 | 0.725 | 0.867 | 0.974 | 0.29 | 2.1, 3.7 |
| Marginals | 24 | 0 | 1.155 | 1.872 | 1.884 | 1.884 | 0.27 | 4.6, 7.0 |
| Mergeable aggregates over the whole history | 36 | 0 | 0.629 | 1.006 | 2.173 | 2.173 | 0.36 | 1.8, 6.0 |
| Windows, percentiles and self-joins by key | 14 | 0 | 2.233 | 3.403 | 5.739 | 5.739 | 0.40 | 3.9, 15.1 |
| Queries that must move many bytes | 6 | 0 | 3.825 | 6.188 | 6.188 | 6.188 | 3.27 | 1.4, 6.4 |
| All of these with a limit under 1 s | 195 | 0 | 0.629 | 1.475 | 5.739 | 5.969 | 0.29 | 2.2, 15.1 |
| Writes | 29580 | 0 | 0.053 | 0.145 | 0.345 | 0.731 |  |  |

## Storm (run D, `--duration 60`)

| Query | Took | Limit | Attempts | Arrived | Pinned | Computed | Finished | Computing | Sending | Disk | Waiting for | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `jumps_against_previous_week` | 30.01 (57014) | 0.39 |  | 26.40, 26.51, 27.34 | 26.40, 26.51, 27.34 | 28.85, 29.32, 30.46 | 29.03, 30.07, never | 3% | 1% | 0% | peer 87%, job 5%, core 3% | s525, 11552.3 ms lost to a failure of its link to s540 |
| `spikes_above_moving_sum` | 30.01 (57014) | 0.49 |  | 24.56, 24.72, 25.25 | 24.56, 24.72, 25.25 | 26.78, 27.40, 30.24 | 27.10, 28.22, never | 2% | 0% | 0% | peer 85%, job 11% | s525, 11237.1 ms lost to a failure of its link to s540 |
| `trips_after_faults` | 30.01 (57014) | 0.50 |  | 26.94, 27.07, 27.34 | 26.94, 27.07, 27.34 | 27.49, 28.41, 30.20 | never, never, never | 7% | 4% | 0% | peer 67%, job 11%, core 11% | s313, 15496.7 ms lost to a failure of its link to s601 |

| Onset | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 95 | 0 | 1.587 | 7.816 | 12.433 | 12.433 | 0.29 | 5.6, 43.5 |
| Marginals | 21 | 0 | 2.554 | 4.997 | 13.689 | 13.689 | 0.29 | 9.5, 59.5 |
| Mergeable aggregates over the whole history | 22 | 0 | 1.706 | 5.593 | 13.016 | 13.016 | 0.34 | 5.6, 40.5 |
| Windows, percentiles and self-joins by key | 7 | 0 | 5.653 | 16.439 | 16.439 | 16.439 | 0.39 | 11.4, 33.2 |
| Queries that must move many bytes | 5 | 0 | 7.060 | 8.658 | 8.658 | 8.658 | 3.27 | 2.1, 4.7 |
| Queries of the homes with a current copy | 33 | 0 | 1.120 | 4.231 | 6.022 | 6.022 | 0.29 | 4.7, 22.3 |
| All of these with a limit under 1 s | 178 | 0 | 1.706 | 7.548 | 13.689 | 16.439 | 0.29 | 6.2, 59.5 |
| Panels | 3000 | 0 | 3.217 | 11.310 | 13.336 | 14.045 |  |  |
| Writes | 32869 | 0 | 0.067 | 0.261 | 0.877 | 3.510 |  |  |

1666 further writes were not answerable throughout. Of those, 1192 failed, 0 over 11 s after they became unanswerable, and the last after 10.3 s.

| Damaged mesh | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 78 | 1 | 1.552 | 4.691 | inf | inf | 0.29 | 5.4, inf |
| Marginals | 14 | 1 | 2.919 | 8.258 | inf | inf | 0.28 | 12.7, inf |
| Mergeable aggregates over the whole history | 29 | 1 | 1.534 | 9.154 | inf | inf | 0.36 | 4.7, inf |
| Windows, percentiles and self-joins by key | 9 | 1 | 11.850 | inf | inf | inf | 0.40 | 30.3, inf |
| Queries that must move many bytes | 2 | 1 | 2.615 | inf | inf | inf | 1.74 | 1.5, inf |
| Queries of the homes with a current copy | 23 | 0 | 0.971 | 3.656 | 8.312 | 8.312 | 0.27 | 4.0, 30.8 |
| All of these with a limit under 1 s | 153 | 4 | 1.609 | 8.258 | inf | inf | 0.29 | 6.1, inf |
| Exact repeats | 3 | 0 | 0.215 | 0.263 | 0.263 | 0.263 | 0.10 | 2.0, 2.1 |
| Panels | 3000 | 0 | 2.467 | 4.995 | 5.680 | 9.589 |  |  |
| Writes | 32800 | 0 | 0.062 | 0.247 | 0.917 | 4.111 |  |  |

1737 further writes were not answerable throughout. Of those, 1220 failed, 0 over 11 s after they became unanswerable, and the last after 3.1 s.

| Storm | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 135 | 0 | 2.237 | 5.050 | 9.756 | 9.973 | 0.29 | 7.8, 42.4 |
| Marginals | 23 | 0 | 3.739 | 6.132 | 7.543 | 7.543 | 0.28 | 13.2, 26.0 |
| Mergeable aggregates over the whole history | 39 | 5 | 4.710 | inf | inf | inf | 0.36 | 13.0, inf |
| Windows, percentiles and self-joins by key | 10 | 7 | inf | inf | inf | inf | 0.50 | inf, inf |
| Queries that must move many bytes | 3 | 1 | 11.227 | inf | inf | inf | 0.94 | 12.1, inf |
| Queries of the homes with a current copy | 52 | 0 | 2.014 | 4.495 | 6.028 | 6.028 | 0.29 | 7.4, 20.8 |
| All of these with a limit under 1 s | 261 | 12 | 2.808 | 8.769 | inf | inf | 0.29 | 10.0, inf |
| Exact repeats | 1 | 0 | 0.274 | 0.274 | 0.274 | 0.274 | 0.14 | 2.0, 2.0 |
| Panels | 4040 | 0 | 3.613 | 5.255 | 9.235 | 13.300 |  |  |
| Writes | 48660 | 1 | 0.067 | 0.255 | 0.762 | inf |  |  |
| Not counted as answerable: only one of two candidates was reachable | 495 | 476 | inf | inf | inf | inf | nan | nan, inf |

495 further queries were not answerable throughout. Of those, 476 failed, 466 over 11 s after they became unanswerable, and the last after 30.0 s.

3144 further writes were not answerable throughout. Of those, 2118 failed, 0 over 11 s after they became unanswerable, and the last after 10.3 s.

| Storm with unreadable fragments | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 1 | 0 | 0.030 | 0.030 | 0.030 | 0.030 | 0.01 | 3.0, 3.0 |
| Queries of the homes with a current copy | 12 | 0 | 1.520 | 3.898 | 4.434 | 4.434 | 0.29 | 5.2, 16.9 |
| All of these with a limit under 1 s | 13 | 0 | 1.520 | 3.898 | 4.434 | 4.434 | 0.29 | 5.2, 16.9 |
| Exact repeats | 1 | 0 | 0.219 | 0.219 | 0.219 | 0.219 | 0.10 | 2.2, 2.2 |
| Panels | 120 | 0 | 0.594 | 0.937 | 1.132 | 1.162 |  |  |
| Writes | 32525 | 2 | 0.056 | 0.201 | 1.039 | inf |  |  |
| Not counted as answerable: only one of two candidates was reachable | 1446 | 1446 | inf | inf | inf | inf |  |  |

1447 further queries were not answerable throughout. Of those, 1447 failed, 467 over 11 s after they became unanswerable, and the last after 20.9 s.

2230 further writes were not answerable throughout. Of those, 1524 failed, 32 over 11 s after they became unanswerable, and the last after 14.2 s.

The driver submitted 1006 statements late, by up to 1.18 s, because it was busy or had to connect. Their times include that.

Of 277 answerable ad-hoc queries in the storm, 259 have a baseline on the damaged mesh, and 223 finished within 3 s plus 1.5 times that.

Of 4160 answerable panels in the storm, 4160 have a baseline on the damaged mesh, and 3991 finished within 3 s plus 1.5 times that.

Every window of this workload ends before its writes, so its queries skip them. With `--set cutwise.skip_unread_writes=off`, they cost what an open window does. The driver's machine had a load average of 67
on 8 cores in that run, so its times are upper bounds.

| Onset | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 95 | 9 | 11.631 | 29.445 | inf | inf | 0.29 | 40.0, inf |
| Marginals | 21 | 3 | 7.534 | inf | inf | inf | 0.29 | 31.9, inf |
| Mergeable aggregates over the whole history | 22 | 5 | 18.366 | inf | inf | inf | 0.34 | 50.8, inf |
| Windows, percentiles and self-joins by key | 7 | 0 | 18.659 | 29.787 | 29.787 | 29.787 | 0.39 | 28.1, 76.1 |
| Queries that must move many bytes | 5 | 1 | 18.595 | inf | inf | inf | 3.27 | 9.9, inf |
| Queries of the homes with a current copy | 33 | 6 | 10.706 | inf | inf | inf | 0.29 | 39.2, inf |
| All of these with a limit under 1 s | 178 | 23 | 11.678 | inf | inf | inf | 0.29 | 41.6, inf |
| Panels | 3000 | 664 | 15.034 | inf | inf | inf |  |  |
| Writes | 32829 | 0 | 2.700 | 5.411 | 6.992 | 9.276 |  |  |

1707 further writes were not answerable throughout. Of those, 1200 failed, 0 over 11 s after they became unanswerable, and the last after 8.1 s.

| Damaged mesh | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 78 | 0 | 1.775 | 3.824 | 10.641 | 10.641 | 0.29 | 6.5, 36.7 |
| Marginals | 14 | 1 | 3.304 | 7.824 | inf | inf | 0.28 | 11.4, inf |
| Mergeable aggregates over the whole history | 29 | 0 | 1.865 | 3.740 | 3.982 | 3.982 | 0.36 | 5.4, 12.8 |
| Windows, percentiles and self-joins by key | 9 | 1 | 6.071 | inf | inf | inf | 0.40 | 10.9, inf |
| Queries that must move many bytes | 2 | 0 | 2.754 | 12.360 | 12.360 | 12.360 | 1.74 | 1.6, 3.4 |
| Queries of the homes with a current copy | 23 | 0 | 0.872 | 1.889 | 2.526 | 2.526 | 0.27 | 3.2, 11.0 |
| All of these with a limit under 1 s | 153 | 2 | 1.821 | 4.231 | inf | inf | 0.29 | 6.2, inf |
| Exact repeats | 3 | 0 | 0.239 | 0.363 | 0.363 | 0.363 | 0.10 | 2.4, 2.8 |
| Panels | 3000 | 2 | 2.345 | 4.289 | 6.014 | inf |  |  |
| Writes | 32802 | 0 | 0.518 | 0.926 | 1.388 | 3.873 |  |  |

1734 further writes were not answerable throughout. Of those, 1219 failed, 0 over 11 s after they became unanswerable, and the last after 3.1 s.

| Storm | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 117 | 7 | 4.438 | 20.366 | inf | inf | 0.29 | 16.5, inf |
| Marginals | 20 | 5 | 7.258 | inf | inf | inf | 0.28 | 25.0, inf |
| Mergeable aggregates over the whole history | 30 | 4 | 9.126 | inf | inf | inf | 0.36 | 24.2, inf |
| Windows, percentiles and self-joins by key | 7 | 7 | inf | inf | inf | inf | 0.50 | inf, inf |
| Queries that must move many bytes | 3 | 1 | 25.478 | inf | inf | inf | 0.94 | 27.1, inf |
| Queries of the homes with a current copy | 52 | 0 | 2.476 | 6.546 | 14.718 | 14.718 | 0.29 | 8.8, 50.7 |
| All of these with a limit under 1 s | 228 | 23 | 4.549 | inf | inf | inf | 0.29 | 16.2, inf |
| Exact repeats | 1 | 0 | 0.330 | 0.330 | 0.330 | 0.330 | 0.14 | 2.4, 2.4 |
| Panels | 3646 | 267 | 5.327 | 20.692 | inf | inf |  |  |
| Writes | 48534 | 9 | 2.624 | 4.976 | 7.358 | inf |  |  |
| Not counted as answerable: only one of two candidates was reachable | 922 | 837 | inf | inf | inf | inf | nan | nan, inf |

922 further queries were not answerable throughout. Of those, 837 failed, 791 over 11 s after they became unanswerable, and the last after 31.5 s.

3270 further writes were not answerable throughout. Of those, 2139 failed, 4 over 11 s after they became unanswerable, and the last after 12.4 s.

| Storm with unreadable fragments | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 1 | 0 | 0.022 | 0.022 | 0.022 | 0.022 | 0.01 | 2.2, 2.2 |
| Queries of the homes with a current copy | 12 | 0 | 2.750 | 4.284 | 4.422 | 4.422 | 0.29 | 10.1, 19.2 |
| All of these with a limit under 1 s | 13 | 0 | 2.750 | 4.284 | 4.422 | 4.422 | 0.29 | 10.1, 19.2 |
| Exact repeats | 1 | 0 | 0.163 | 0.163 | 0.163 | 0.163 | 0.10 | 1.6, 1.6 |
| Panels | 120 | 0 | 0.877 | 1.599 | 2.597 | 2.675 |  |  |
| Writes | 32786 | 2 | 0.087 | 3.465 | 6.357 | inf |  |  |
| Not counted as answerable: only one of two candidates was reachable | 1446 | 1446 | inf | inf | inf | inf |  |  |

1447 further queries were not answerable throughout. Of those, 1447 failed, 574 over 11 s after they became unanswerable, and the last after 21.2 s.

2232 further writes were not answerable throughout. Of those, 1527 failed, 33 over 11 s after they became unanswerable, and the last after 15.6 s.

The driver submitted 41915 statements late, by up to 7.03 s, because it was busy or had to connect. Their times include that.

Of 244 answerable ad-hoc queries in the storm, 230 have a baseline on the damaged mesh, and 142 finished within 3 s plus 1.5 times that.

Of 3766 answerable panels in the storm, 3766 have a baseline on the damaged mesh, and 2207 finished within 3 s plus 1.5 times that.

## Restoration (run D)

| Blackout and restarts | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 6 | 0 | 0.097 | 0.132 | 0.132 | 0.132 | 0.07 | 1.6, 2.3 |
| Queries of the homes with a current copy | 77 | 26 | 3.973 | inf | inf | inf | 0.29 | 14.6, inf |
| All of these with a limit under 1 s | 83 | 26 | 3.793 | inf | inf | inf | 0.29 | 13.7, inf |
| Exact repeats | 1 | 0 | 0.155 | 0.155 | 0.155 | 0.155 | 0.07 | 2.2, 2.2 |
| Writes | 36977 | 73 | 0.056 | 0.179 | 0.520 | inf |  |  |
| Loads, with retries | 788 | 0 | 6.616 | 32.311 | 49.293 | 50.734 |  |  |
| Not counted as answerable: only one of two candidates was reachable | 1 | 1 | inf | inf | inf | inf | 0.01 | inf, inf |

376 further queries were not answerable throughout. Of those, 374 failed, 78 over 11 s after they became unanswerable, and the last after 17.0 s.

14222 further writes were not answerable throughout. Of those, 12225 failed, 1121 over 11 s after they became unanswerable, and the last after 18.1 s.

| First minute after the restarts | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 177 | 34 | 1.153 | inf | inf | inf | 0.29 | 4.3, inf |
| Marginals | 35 | 8 | 2.711 | inf | inf | inf | 0.27 | 9.4, inf |
| Mergeable aggregates over the whole history | 52 | 14 | 1.072 | inf | inf | inf | 0.36 | 3.0, inf |
| Windows, percentiles and self-joins by key | 17 | 3 | 6.947 | inf | inf | inf | 0.40 | 16.7, inf |
| Queries that must move many bytes | 9 | 2 | 11.677 | inf | inf | inf | 3.84 | 3.0, inf |
| Queries of the homes with a current copy | 69 | 34 | 1.727 | inf | inf | inf | 0.29 | 6.4, inf |
| All of these with a limit under 1 s | 351 | 94 | 1.840 | inf | inf | inf | 0.29 | 6.4, inf |
| Exact repeats | 6 | 0 | 0.262 | 4.203 | 4.203 | 4.203 | 0.14 | 1.7, 2.4 |
| Writes | 38282 | 12 | 0.052 | 0.149 | 0.407 | inf |  |  |
| Loads, with retries | 60 | 0 | 1.262 | 1.293 | 1.321 | 1.321 |  |  |
| Not counted as answerable: only one of two candidates was reachable | 17 | 17 | inf | inf | inf | inf | 0.29 | inf, inf |

24 further queries were not answerable throughout. Of those, 24 failed, 0 over 11 s after they became unanswerable, and the last after 10.8 s.

119 further writes were not answerable throughout. Of those, 61 failed, 2 over 11 s after they became unanswerable, and the last after 13.0 s.

| Second minute after the restarts | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 184 | 0 | 0.593 | 0.734 | 1.151 | 1.525 | 0.29 | 2.2, 5.3 |
| Marginals | 40 | 0 | 1.215 | 1.639 | 3.396 | 3.396 | 0.28 | 4.6, 14.5 |
| Mergeable aggregates over the whole history | 47 | 0 | 0.639 | 1.777 | 3.279 | 3.279 | 0.36 | 1.9, 9.3 |
| Windows, percentiles and self-joins by key | 25 | 0 | 2.036 | 3.809 | 15.552 | 15.552 | 0.49 | 4.7, 29.3 |
| Queries that must move many bytes | 9 | 0 | 3.625 | 7.235 | 7.235 | 7.235 | 1.74 | 1.5, 7.6 |
| Queries of the homes with a current copy | 58 | 0 | 0.536 | 0.665 | 0.735 | 0.735 | 0.29 | 1.9, 2.6 |
| All of these with a limit under 1 s | 356 | 0 | 0.623 | 1.615 | 3.809 | 15.552 | 0.29 | 2.2, 29.3 |
| Exact repeats | 10 | 0 | 0.231 | 1.002 | 1.265 | 1.265 | 0.14 | 1.8, 5.5 |
| Writes | 38339 | 0 | 0.050 | 0.139 | 0.349 | 0.866 |  |  |

2 further queries were not answerable throughout. Of those, 2 failed, 0 over 11 s after they became unanswerable, and the last after 0.0 s.

60 further writes were not answerable throughout. Of those, 60 failed, 0 over 11 s after they became unanswerable, and the last after 0.0 s.

| Restored | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 72 | 0 | 0.619 | 0.832 | 1.055 | 1.055 | 0.29 | 2.4, 4.6 |
| Marginals | 12 | 0 | 1.522 | 1.668 | 1.768 | 1.768 | 0.29 | 5.1, 7.3 |
| Mergeable aggregates over the whole history | 26 | 0 | 0.647 | 1.195 | 2.125 | 2.125 | 0.36 | 1.9, 7.1 |
| Windows, percentiles and self-joins by key | 13 | 0 | 3.095 | 15.559 | 16.586 | 16.586 | 0.40 | 8.0, 31.2 |
| Queries that must move many bytes | 2 | 0 | 0.562 | 1.830 | 1.830 | 1.830 | 3.27 | 0.2, 0.5 |
| Queries of the homes with a current copy | 26 | 0 | 0.551 | 0.675 | 0.760 | 0.760 | 0.29 | 1.9, 2.6 |
| All of these with a limit under 1 s | 149 | 0 | 0.638 | 1.730 | 15.559 | 16.586 | 0.29 | 2.3, 31.2 |
| Exact repeats | 5 | 0 | 0.242 | 5.610 | 5.610 | 5.610 | 0.14 | 1.5, 1.8 |
| Writes | 26932 | 0 | 0.048 | 0.132 | 0.343 | 0.719 |  |  |

42 further writes were not answerable throughout. Of those, 42 failed, 0 over 11 s after they became unanswerable, and the last after 0.0 s.

The driver submitted 420 statements late, by up to 5.09 s, because it was busy or had to connect. Their times include that.

All 95 misses among the queries of the first minute name one home, s465, which was unreadable or omitted from 83 to 106 s. Its log was not kept, so the cause is unknown.

## Back office

| Statement on 640 nodes | Seconds | Run |
| --- | --- | --- |
| Erasure on 3 and on 20 homes | 1.01, 1.08 | C |
| `CREATE TABLE AS`, 35 million rows | 6.6 | C |
| A rollup, against 2.9 s on the slowest home | 5.8 | C |
| `UPDATE` on all homes; `TRUNCATE` | 5.1; 1.6 | C |
| A join with a replicated table (0.19 s with a pinned one); an insertion | 0.41; 0.67 | C |
| Creating a restore point; undoing a `DELETE` of 10.6 million rows | 1.14; 6.4 | C |
| `cutwise.cluster_metrics`; a topology change | 0.21; 1.03 | C |
| Digests of 10.9 billion readings | 2.1 | E |
| A backup of 249,000 rows; the next one; its restore | 4.5; 3.7; 10.0 | E |
| An ordered export of 2.5 million rows | 8.5 | E |

Writes beside these steps had a p99 of 1.4 to 1.7 s. The driver was as late in both runs, so the cluster's share is unknown.

## 24 full-size nodes on one machine

Commit `caf47268`, seed 62847, beside other work.

| Class | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 23 | 0 | 0.080 | 0.100 | 0.109 | 0.109 | 0.05 | 1.5, 1.9 |
| Marginals | 5 | 0 | 0.102 | 0.131 | 0.131 | 0.131 | 0.05 | 1.9, 2.0 |
| Mergeable aggregates over the whole history | 14 | 0 | 0.108 | 0.235 | 0.308 | 0.308 | 0.12 | 0.8, 2.5 |
| Windows, percentiles and self-joins by key | 12 | 0 | 0.605 | 0.774 | 0.989 | 0.989 | 0.18 | 2.4, 5.2 |
| Queries that must move many bytes | 7 | 0 | 0.356 | 1.279 | 1.279 | 1.279 | 0.20 | 1.5, 2.2 |
| All of these with a limit under 1 s | 60 | 0 | 0.100 | 0.610 | 1.236 | 1.236 | 0.12 | 1.6, 5.2 |
| Writes | 653 | 0 | 0.015 | 0.027 | 0.043 | 0.112 |  |  |

## What stands in the way, and what to shorten next

1. **Long queries in the storm.** Seven of ten by key timed out. The traces show 11 to 15 s lost to the failure of one link, and a last attempt that began after 24 to 27 s. Why an attempt waits that long is not known.
2. **Open windows** need the search for new keys and full fences, and the onset then fills the admission queue.
3. **The largest node's core.** A query by key takes 0.3 to 1.3 s there. At peak, the last node mostly waits for its core. Splitting scans among copies is not built.
   `duplicate_readings` takes 3.3 s on s075 in both runs of this seed, 63 times the median node's time for 5 times its rows, so that node takes a slower path.
4. **Late refusals.** In the first 10 s after a fragment became unreadable, refusals took up to 21 s instead of 10.
5. **Recent windows** take 1.9 times their limit, and their nodes compute for about 1% of that time.
