# Full size with shuffles, prepared slices and aggregates on codes

Commit `be22cd58`, seed 51421, drawn after most changes and used for no tuning. The set-up is that of [the previous run](full-size-storm.md), on other virtual machines. Each figure is one run, and no answer was wrong.

The questions: do the changes to exchanges and to the planner shorten the transfers, do key ids shorten the per-key queries, and do smaller holder corrections and a longer queue end the storm's refusals?

## Where the time goes (scenario 1, first runs)

Times are seconds. Triples are the times until half, 90% and all of the nodes had finished a phase. Shares are of all nodes' time until 90% had computed.

| Query | Took | Limit | Attempts | Arrived | Pinned | Computed | Finished | Computing | Sending | Disk | Waiting for | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `load_per_region` | 0.25 | 0.12 | 1 | 0.06, 0.09, 0.14 | 0.06, 0.09, 0.14 | 0.09, 0.13, 0.24 | 0.27, 0.30, 0.38 | 2% | 2% | 0% | peer 49%, job 46% | s037, 36.6 ms beyond the latency between it and s041 |
| `three_linked_faults` | 0.47 | 0.12 | 1 | 0.08, 0.10, 0.15 | 0.08, 0.10, 0.15 | 0.29, 0.30, 0.47 | 0.30, 0.34, 0.47 | 1% | 2% | 0% | peer 74%, job 22% | s000, 62.4 ms beyond the latency between it and s090 |
| `linked_fault_pairs_per_cause` | 0.29 | 0.11 | 1 | 0.07, 0.08, 0.14 | 0.07, 0.08, 0.14 | 0.12, 0.16, 0.22 | 0.32, 0.36, 0.41 | 1% | 3% | 0% | peer 59%, job 36% | s630, 50.4 ms beyond the latency between it and s309 |
| `latest_faults` | 0.30 | 0.11 | 1 | 0.10, 0.12, 0.15 | 0.10, 0.12, 0.15 | 0.15, 0.17, 0.20 | 0.31, 0.35, 0.40 | 1% | 4% | 0% | peer 55%, job 41% | s314, 31.0 ms beyond the latency between it and s037 |
| `readings_of_meter` | 0.25 | 0.12 | 1 | 0.06, 0.09, 0.13 | 0.06, 0.09, 0.13 | 0.06, 0.09, 0.13 | 0.08, 0.13, 0.25 | 0% | 2% | 0% | job 68%, peer 30% | s057, 39.5 ms beyond the latency between it and s342 |
| `voltage_sags_per_substation` | 0.25 | 0.11 | 1 | 0.06, 0.08, 0.11 | 0.06, 0.08, 0.11 | 0.12, 0.14, 0.25 | 0.27, 0.31, 0.37 | 1% | 3% | 0% | peer 56%, job 39% | s039, 14.9 ms beyond the latency between it and s501 |
| `faults_per_cause` | 0.21 | 0.11 | 1 | 0.06, 0.08, 0.12 | 0.06, 0.08, 0.12 | 0.06, 0.09, 0.12 | 0.09, 0.13, 0.20 | 1% | 1% | 0% | job 71%, peer 27% | s340, 28.3 ms beyond the latency between it and s295 |
| `most_loaded_feeders` | 0.42 | 0.12 | 1 | 0.07, 0.09, 0.12 | 0.07, 0.09, 0.12 | 0.14, 0.19, 0.30 | 0.39, 0.43, 0.48 | 3% | 2% | 0% | peer 59%, job 36% | s253, 68.0 ms, mostly stall |
| `top_meters` | 0.25 | 0.12 | 1 | 0.06, 0.08, 0.11 | 0.06, 0.08, 0.11 | 0.12, 0.14, 0.18 | 0.30, 0.34, 0.41 | 1% | 3% | 0% | peer 58%, job 38% | s141, 59.6 ms beyond the latency between it and s613 |
| `silent_meters_per_tariff` | 0.25 | 0.12 | 1 | 0.06, 0.08, 0.12 | 0.06, 0.08, 0.12 | 0.12, 0.14, 0.17 | 0.29, 0.32, 0.38 | 1% | 3% | 0% | peer 56%, job 40% | s328, 21.9 ms beyond the latency between it and s059 |
| `hourly_load_of_region` | 0.31 | 0.13 | 1 | 0.08, 0.10, 0.12 | 0.08, 0.10, 0.12 | 0.15, 0.18, 0.25 | 0.32, 0.36, 0.44 | 1% | 3% | 0% | peer 57%, job 38% | s147, 58.7 ms beyond the latency between it and s156 |
| `busiest_switches` | 0.25 | 0.11 | 1 | 0.06, 0.08, 0.11 | 0.06, 0.08, 0.11 | 0.12, 0.15, 0.16 | 0.29, 0.32, 0.38 | 1% | 3% | 0% | peer 59%, job 37% | s625, 66.1 ms beyond the latency between it and s175 |
| `open_switches_per_kind` | 0.30 | 0.11 | 1 | 0.09, 0.12, 0.17 | 0.09, 0.12, 0.17 | 0.16, 0.18, 0.21 | 0.34, 0.38, 0.46 | 1% | 3% | 0% | peer 57%, job 39% | s260, 47.3 ms beyond the latency between it and s182 |
| `suspect_meter_count` | 0.24 | 0.12 | 1 | 0.06, 0.08, 0.10 | 0.06, 0.08, 0.10 | 0.10, 0.13, 0.16 | 0.28, 0.32, 0.38 | 1% | 3% | 0% | peer 53%, job 44% | s314, 68.8 ms beyond the latency between it and s037 |
| `revenue_per_customer_class` | 0.33 | 0.13 | 1 | 0.08, 0.10, 0.13 | 0.08, 0.10, 0.13 | 0.16, 0.18, 0.20 | 0.32, 0.36, 0.42 | 1% | 2% | 0% | peer 54%, job 42% | s077, 58.0 ms beyond the latency between it and s178 |
| `daily_load_of_customer` | 0.34 | 0.13 | 1 | 0.08, 0.11, 0.15 | 0.08, 0.11, 0.15 | 0.18, 0.20, 0.24 | 0.19, 0.24, 0.32 | 1% | 1% | 0% | peer 58%, job 39% | s452, 21.6 ms beyond the latency between it and s019 |
| `load_of_postcode` | 0.31 | 0.11 | 1 | 0.06, 0.08, 0.14 | 0.06, 0.08, 0.14 | 0.16, 0.19, 0.25 | 0.17, 0.23, 0.30 | 1% | 4% | 0% | peer 64%, job 31% | s037, 30.8 ms beyond the latency between it and s041 |
| `orders_on_faulted_sections` | 0.32 | 0.12 | 1 | 0.06, 0.09, 0.13 | 0.06, 0.09, 0.13 | 0.07, 0.10, 0.25 | 0.10, 0.19, 0.32 | 1% | 2% | 0% | job 65%, peer 32% | s528, 38.3 ms beyond the latency between it and s249 |
| `faults_of_nearby_nodes` | 0.03 | 0.01 | 1 | 0.01, 0.01, 0.01 | 0.01, 0.01, 0.01 | 0.01, 0.01, 0.01 | 0.01, 0.02, 0.02 | 10% | 6% | 0% | job 60%, peer 23% | s356, 2.7 ms beyond the latency between it and s262 |
| `load_against_previous_day` | 0.39 | 0.13 | 1 | 0.08, 0.11, 0.14 | 0.09, 0.11, 0.14 | 0.15, 0.19, 0.38 | 0.36, 0.40, 0.49 | 1% | 2% | 0% | peer 55%, job 41% | s448, 70.3 ms beyond the latency between it and s161 |
| `load_of_unlisted_meters` | 0.31 | 0.12 | 1 | 0.07, 0.09, 0.12 | 0.07, 0.09, 0.12 | 0.13, 0.17, 0.20 | 0.32, 0.36, 0.45 | 1% | 2% | 0% | peer 58%, job 38% | s586, 39.1 ms beyond the latency between it and s132 |
| `fault_free_length_per_region` | 0.27 | 0.12 | 1 | 0.06, 0.09, 0.12 | 0.06, 0.09, 0.12 | 0.12, 0.15, 0.27 | 0.31, 0.35, 0.42 | 1% | 3% | 0% | peer 56%, job 40% | s631, 29.9 ms beyond the latency between it and s267 |
| `unpaid_invoices_per_day` | 0.06 | 0.03 | 1 | 0.01, 0.03, 0.03 | 0.03, 0.03, 0.03 | 0.04, 0.06, 0.06 | 0.04, 0.06, 0.06 | 2% | 4% | 0% | peer 70%, job 24% | s018, 9.3 ms beyond the latency between it and s508 |
| `failure_in_storm` | 0.49 | 0.13 | 1 | 0.07, 0.10, 0.14 | 0.07, 0.10, 0.14 | 0.07, 0.10, 0.31 | 0.51, 0.55, 0.64 | 0% | 2% | 0% | job 68%, peer 30% | s019, 39.9 ms beyond the latency between it and s014 |
| `poles_after_supply_failure` | 0.39 | 0.13 | 1 | 0.07, 0.09, 0.12 | 0.07, 0.09, 0.12 | 0.07, 0.10, 0.39 | 0.47, 0.51, 0.59 | 0% | 2% | 0% | job 69%, peer 29% | s378, 25.5 ms beyond the latency between it and s287 |
| `storm_from_outages` | 0.44 | 0.11 | 1 | 0.07, 0.09, 0.11 | 0.07, 0.09, 0.11 | 0.07, 0.10, 0.25 | 0.49, 0.52, 0.59 | 0% | 2% | 0% | job 70%, peer 28% | s511, 35.2 ms beyond the latency between it and s072 |
| `supply_under_live_evidence` | 0.41 | 0.12 | 1 | 0.06, 0.08, 0.12 | 0.06, 0.08, 0.12 | 0.07, 0.11, 0.40 | 0.47, 0.51, 0.59 | 0% | 3% | 0% | peer 49%, job 48% | s322, 22.2 ms beyond the latency between it and s042 |
| `prior_of_poles` | 0.44 | 0.11 | 1 | 0.06, 0.09, 0.14 | 0.06, 0.09, 0.14 | 0.07, 0.09, 0.40 | 0.48, 0.52, 0.59 | 0% | 2% | 0% | job 66%, peer 32% | s019, 77.1 ms beyond the latency between it and s014 |
| `supply_after_inspection` | 0.46 | 0.13 | 1 | 0.08, 0.10, 0.14 | 0.08, 0.10, 0.14 | 0.08, 0.11, 0.39 | 0.48, 0.52, 0.59 | 0% | 2% | 0% | job 68%, peer 30% | s137, 50.4 ms beyond the latency between it and s571 |
| `yearly_load_per_region` | 0.45 | 0.18 | 1 | 0.07, 0.09, 0.12 | 0.07, 0.09, 0.12 | 0.14, 0.16, 0.44 | 0.34, 0.38, 0.45 | 7% | 2% | 0% | peer 51%, job 37%, core 2% | s294, 221.9 ms, mostly core wait |
| `monthly_revenue_per_class` | 0.38 | 0.18 | 1 | 0.07, 0.09, 0.13 | 0.07, 0.09, 0.13 | 0.15, 0.21, 0.37 | 0.33, 0.37, 0.44 | 7% | 2% | 0% | peer 60%, job 29% | s463, 144.1 ms, mostly computing: 79.7 ms of CPU time and 54918571 stored rows, against medians of 9.7 ms and 11011887 |
| `load_profile_of_tariff` | 0.87 | 0.18 | 1 | 0.07, 0.09, 0.15 | 0.07, 0.09, 0.15 | 0.19, 0.36, 0.84 | 0.36, 0.55, 0.86 | 26% | 1% | 1% | peer 49%, job 18%, core 5% | s615, 797.4 ms, mostly computing: 766.6 ms of CPU time and 51406998 stored rows, against medians of 73.4 ms and 11011887 |
| `voltage_statistics_per_region` | 0.55 | 0.30 | 1 | 0.07, 0.09, 0.12 | 0.07, 0.09, 0.12 | 0.16, 0.20, 0.54 | 0.34, 0.37, 0.54 | 14% | 3% | 0% | peer 50%, job 30%, core 3% | s294, 183.4 ms, mostly core wait |
| `data_quality_per_substation` | 0.34 | 0.18 | 1 | 0.07, 0.09, 0.13 | 0.07, 0.09, 0.13 | 0.14, 0.17, 0.32 | 0.34, 0.37, 0.44 | 6% | 2% | 0% | peer 53%, job 36%, core 2% | s037, 49.5 ms beyond the latency between it and s041 |
| `largest_consumers` | 0.34 | 0.19 | 1 | 0.06, 0.09, 0.14 | 0.06, 0.09, 0.14 | 0.14, 0.16, 0.34 | 0.34, 0.37, 0.44 | 6% | 4% | 0% | peer 52%, job 37% | s389, 73.5 ms, mostly core wait |
| `system_peak_hours` | 0.76 | 0.20 | 1 | 0.08, 0.11, 0.16 | 0.08, 0.12, 0.17 | 0.22, 0.36, 0.75 | 0.22, 0.36, 0.75 | 6% | 30% | 0% | peer 40%, job 22% | s563, 410.5 ms, mostly other |
| `voltage_histogram` | 0.79 | 0.19 | 1 | 0.07, 0.09, 0.13 | 0.07, 0.09, 0.13 | 0.13, 0.23, 0.78 | 0.19, 0.31, 0.78 | 23% | 1% | 1% | peer 44%, job 27%, core 4% | s294, 645.0 ms, mostly core wait |
| `monthly_history_of_meter` | 0.22 | 0.12 | 1 | 0.07, 0.09, 0.13 | 0.07, 0.09, 0.13 | 0.07, 0.10, 0.14 | 0.09, 0.14, 0.21 | 1% | 1% | 0% | job 69%, peer 29% | s558, 27.2 ms beyond the latency between it and s386 |
| `monthly_faults_per_cause` | 0.29 | 0.20 | 1 | 0.08, 0.10, 0.14 | 0.08, 0.10, 0.14 | 0.10, 0.16, 0.28 | 0.11, 0.17, 0.28 | 3% | 2% | 0% | peer 48%, job 46% | s558, 37.8 ms beyond the latency between it and s386 |
| `worst_sections` | 0.29 | 0.19 | 1 | 0.07, 0.10, 0.14 | 0.07, 0.10, 0.14 | 0.14, 0.17, 0.21 | 0.30, 0.33, 0.39 | 6% | 2% | 0% | peer 53%, job 38% | s608, 42.0 ms, mostly core wait |
| `interruptions_by_region_and_severity` | 0.34 | 0.20 | 1 | 0.08, 0.10, 0.15 | 0.08, 0.10, 0.15 | 0.16, 0.19, 0.34 | 0.32, 0.36, 0.43 | 8% | 3% | 0% | peer 49%, job 39% | s111, 36.6 ms, mostly computing: 34.6 ms of CPU time and 44623399 stored rows, against medians of 9.2 ms and 10994946 |
| `faulted_sections_per_cause` | 0.32 | 0.20 | 1 | 0.08, 0.10, 0.13 | 0.08, 0.10, 0.13 | 0.14, 0.18, 0.22 | 0.32, 0.35, 0.42 | 5% | 2% | 0% | peer 50%, job 42% | s185, 94.8 ms, mostly core wait |
| `switch_operations_by_weekday` | 0.37 | 0.19 | 1 | 0.07, 0.10, 0.19 | 0.07, 0.10, 0.19 | 0.14, 0.17, 0.37 | 0.33, 0.37, 0.42 | 11% | 2% | 1% | peer 45%, job 39%, core 2% | s620, 124.9 ms, mostly computing: 72.5 ms of CPU time and 49900227 stored rows, against medians of 13.2 ms and 10992024 |
| `reading_gaps` | 2.64 | 0.22 | 1 | 0.07, 0.08, 0.10 | 0.07, 0.08, 0.10 | 1.29, 1.84, 2.58 | 1.55, 2.02, 2.64 | 25% | 0% | 0% | peer 69%, job 3% | s294, 2453.4 ms, mostly computing: 1792.0 ms of CPU time and 56657698 stored rows, against medians of 308.4 ms and 11010615 |
| `duplicate_readings` | 2.13 | 0.22 | 1 | 0.08, 0.10, 0.15 | 0.08, 0.10, 0.15 | 1.07, 1.35, 2.04 | 1.13, 1.73, 2.13 | 22% | 0% | 0% | peer 69%, job 5%, core 3% | s294, 1870.8 ms, mostly core wait |
| `median_load_per_meter` | 2.59 | 0.43 | 1 | 0.09, 0.13, 0.19 | 0.09, 0.14, 0.19 | 1.55, 1.99, 2.47 | 1.65, 2.18, 2.57 | 22% | 1% | 0% | peer 70%, job 4%, core 3% | s294, 2159.4 ms, mostly computing: 1561.5 ms of CPU time and 56664210 stored rows, against medians of 293.9 ms and 11011887 |
| `low_voltage_percentile_per_feeder` | 1.28 | 0.43 | 1 | 0.08, 0.10, 0.23 | 0.08, 0.10, 0.23 | 1.13, 1.15, 1.18 | 1.14, 1.19, 1.28 | 7% | 1% | 0% | peer 85%, job 6% | s294, 659.0 ms, mostly core wait |
| `repeated_faults` | 1.52 | 0.23 | 1 | 0.07, 0.10, 0.19 | 0.07, 0.10, 0.19 | 0.65, 0.95, 1.41 | 0.77, 1.17, 1.51 | 21% | 1% | 1% | peer 68%, job 7%, core 3% | s028, 942.5 ms, mostly computing: 1167.2 ms of CPU time and 59767155 stored rows, against medians of 141.2 ms and 10994682 |
| `switch_state_at_fault` | 4.26 | 0.35 | 1 | 0.08, 0.11, 0.20 | 0.08, 0.11, 0.20 | 1.25, 2.30, 4.19 | 1.69, 3.10, 4.26 | 31% | 0% | 0% | peer 61%, core 4%, job 3% | s376, 4090.5 ms, mostly core wait |
| `trips_after_faults` | 3.14 | 0.35 | 2 | 0.55, 0.57, 0.64 | 0.55, 0.57, 0.64 | 0.85, 1.37, 3.04 | 1.08, 1.68, 3.13 | 25% | 5% | 0% | peer 59%, job 7%, core 3% | s620, 2289.3 ms, mostly computing: 1257.6 ms of CPU time and 99732384 stored rows, against medians of 152.0 ms and 22183978 |
| `mean_daily_peak_per_tariff` | 1.97 | 0.23 | 1 | 0.07, 0.10, 0.17 | 0.08, 0.10, 0.17 | 0.71, 1.04, 1.87 | 0.80, 1.20, 1.95 | 21% | 1% | 0% | peer 68%, job 7%, core 4% | s376, 1656.1 ms, mostly core wait |
| `voltage_load_correlation` | 2.69 | 0.66 | 1 | 0.06, 0.09, 0.16 | 0.06, 0.09, 0.16 | 0.87, 1.32, 2.58 | 1.03, 1.47, 2.68 | 26% | 1% | 0% | peer 65%, job 5%, core 3% | s620, 2384.9 ms, mostly computing: 1510.0 ms of CPU time and 49470644 stored rows, against medians of 244.8 ms and 11010645 |
| `jumps_against_previous_week` | 3.81 | 0.24 | 1 | 0.07, 0.09, 0.12 | 0.07, 0.09, 0.12 | 1.16, 2.21, 3.74 | 1.60, 2.80, 3.81 | 33% | 1% | 0% | peer 61%, job 3% | s376, 3219.1 ms, mostly computing: 2582.4 ms of CPU time and 50376950 stored rows, against medians of 533.2 ms and 11010675 |
| `spikes_above_moving_sum` | 3.67 | 0.25 | 1 | 0.08, 0.10, 0.13 | 0.08, 0.10, 0.13 | 1.49, 2.27, 3.55 | 1.86, 2.67, 3.66 | 25% | 0% | 0% | peer 69%, job 3% | s620, 3272.0 ms, mostly computing: 2124.6 ms of CPU time and 49470644 stored rows, against medians of 371.4 ms and 11010675 |
| `longest_open_switches` | 2.91 | 0.23 | 1 | 0.06, 0.08, 0.14 | 0.06, 0.08, 0.14 | 1.08, 1.97, 2.82 | 1.75, 2.60, 2.89 | 28% | 0% | 0% | peer 67%, job 3% | s073, 2677.8 ms, mostly computing: 2481.2 ms of CPU time and 51648771 stored rows, against medians of 362.4 ms and 10991795 |
| `feeder_peaks_of_region` | 2.00 | 1.62 | 1 | 0.08, 0.10, 0.13 | 0.08, 0.10, 0.13 | 0.60, 1.35, 1.94 | 1.38, 1.42, 2.00 | 2% | 4% | 0% | peer 90%, job 4% | s294, 1260.6 ms beyond the latency between it and s428 |
| `monthly_total_per_meter` | 6.63 | 5.11 | 1 | 0.07, 0.11, 0.14 | 0.07, 0.11, 0.14 | 0.13, 2.44, 5.78 | 1.63, 2.48, 5.78 | 2% | 15% | 0% | peer 79%, job 3% | s050, 3711.8 ms beyond the latency between it and s070 |
| `billing_reconciliation` | 2.94 | 4.03 | 1 | 0.11, 0.14, 0.17 | 0.11, 0.14, 0.17 | 1.75, 2.08, 2.93 | 1.86, 2.30, 2.93 | 4% | 15% | 0% | peer 76%, job 4% | s523, 348.0 ms beyond the latency between it and s028 |
| `load_per_meter_model` | 0.33 | 3.10 | 1 | 0.06, 0.09, 0.13 | 0.06, 0.09, 0.13 | 0.15, 0.19, 0.28 | 0.20, 0.30, 0.45 | 2% | 1% | 0% | peer 64%, job 32% | s528, 35.3 ms beyond the latency between it and s249 |
| `debt_per_region` | 4.38 | 3.11 | 1 | 0.08, 0.11, 0.15 | 0.08, 0.11, 0.15 | 1.13, 1.59, 4.28 | 1.25, 1.66, 4.37 | 0% | 28% | 0% | peer 68%, job 4% | s615, 2220.9 ms beyond the latency between it and s018 |
| `repair_cost_per_fault` | 1.82 | 1.25 | 1 | 0.11, 0.14, 0.20 | 0.11, 0.14, 0.20 | 0.24, 0.29, 1.75 | 0.46, 0.71, 1.81 | 3% | 9% | 0% | peer 57%, job 30% | s372, 497.9 ms beyond the latency between it and s229 |
| `export_of_feeder` | 2.20 | 0.49 | 2 | 0.37, 0.39, 0.43 | 0.37, 0.39, 0.43 | 0.43, 0.46, 1.87 | 0.60, 0.65, 1.87 | 0% | 3% | 0% | peer 56%, job 41% | s264, 1179.3 ms beyond the latency between it and s223 |

| Class | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 23 | 0 | 0.294 | 0.386 | 0.474 | 0.474 | 0.12 | 2.5, 3.9 |
| Marginals | 6 | 0 | 0.445 | 0.492 | 0.492 | 0.492 | 0.12 | 3.5, 4.0 |
| Mergeable aggregates over the whole history | 14 | 0 | 0.343 | 0.791 | 0.872 | 0.872 | 0.19 | 1.8, 4.8 |
| Windows, percentiles and self-joins by key | 12 | 0 | 2.645 | 3.813 | 4.261 | 4.261 | 0.24 | 9.0, 15.9 |
| Queries that must move many bytes | 7 | 0 | 2.200 | 6.627 | 6.627 | 6.627 | 3.10 | 1.3, 4.5 |
| All of these with a limit under 1 s | 56 | 0 | 0.368 | 2.686 | 4.261 | 4.261 | 0.13 | 2.7, 15.9 |
| Writes | 4841 | 0 | 0.037 | 0.066 | 0.229 | 0.428 |  |  |

Wrong answers: 0. Other misses: 0.

Transfers fell from 10.0 to 2.2 s in the median. `load_per_meter_model` and `billing_reconciliation` take less than their limit, which assumes that no row has moved before the query; nodes now fetch referenced rows after the load.
The per-key class did not change, although five nodes had shown 9 to 30 ns a row. Its largest nodes take up to 3 s of CPU time, and that is the phase to shorten next in this scenario.

## Peak (scenario 2, 40 s)

| Class | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 120 | 0 | 0.389 | 0.536 | 1.087 | 1.496 | 0.12 | 3.4, 13.5 |
| Marginals | 24 | 0 | 0.558 | 0.843 | 0.899 | 0.899 | 0.12 | 4.6, 7.7 |
| Mergeable aggregates over the whole history | 36 | 1 | 0.579 | 1.505 | inf | inf | 0.19 | 3.0, inf |
| Windows, percentiles and self-joins by key | 14 | 1 | 11.722 | 16.240 | inf | inf | 0.24 | 33.7, inf |
| Queries that must move many bytes | 6 | 0 | 2.777 | 10.247 | 10.247 | 10.247 | 3.04 | 1.4, 6.5 |
| All of these with a limit under 1 s | 196 | 2 | 0.453 | 1.505 | inf | inf | 0.13 | 3.5, inf |
| Writes | 31036 | 0 | 0.072 | 0.313 | 0.534 | 1.033 |  |  |

The driver submitted 562 statements late, by up to 0.37 s, because it was busy or had to connect. Their times include that.

Wrong answers: 0. Other misses: 2.

## Screens (scenario 3, 40 s)

| Class | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 120 | 0 | 0.489 | 1.360 | 2.200 | 2.262 | 0.12 | 3.9, 20.5 |
| Marginals | 24 | 0 | 0.657 | 1.418 | 2.264 | 2.264 | 0.13 | 5.4, 20.6 |
| Mergeable aggregates over the whole history | 36 | 0 | 1.111 | 2.154 | 7.118 | 7.118 | 0.19 | 5.8, 37.2 |
| Windows, percentiles and self-joins by key | 14 | 2 | 21.741 | inf | inf | inf | 0.24 | 63.5, inf |
| Queries that must move many bytes | 6 | 0 | 3.929 | 5.784 | 5.784 | 5.784 | 3.04 | 0.8, 6.1 |
| All of these with a limit under 1 s | 196 | 2 | 0.602 | 2.264 | inf | inf | 0.13 | 4.9, inf |
| Panels | 4000 | 0 | 1.658 | 2.374 | 2.828 | 3.123 |  |  |
| Writes | 30378 | 0 | 0.095 | 0.570 | 0.947 | 1.769 |  |  |

The driver submitted 215 statements late, by up to 0.28 s, because it was busy or had to connect. Their times include that.

Wrong answers: 0. Other misses: 2.

Both are slower than in the previous run, and their writes take twice as long. The seed, the machines and the code all differ, and we did not find out which is the cause. All four refusals came from one node's CPU backlog.

## Storm (scenario 5)

| Onset | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 96 | 74 | inf | inf | inf | inf | 0.28 | inf, inf |
| Marginals | 17 | 11 | inf | inf | inf | inf | 0.29 | inf, inf |
| Mergeable aggregates over the whole history | 32 | 23 | inf | inf | inf | inf | 0.35 | inf, inf |
| Windows, percentiles and self-joins by key | 9 | 9 | inf | inf | inf | inf | 0.60 | inf, inf |
| Queries that must move many bytes | 6 | 6 | inf | inf | inf | inf | 3.21 | inf, inf |
| Queries of the homes with a current copy | 30 | 10 | 22.146 | inf | inf | inf | 0.28 | 78.1, inf |
| All of these with a limit under 1 s | 184 | 127 | inf | inf | inf | inf | 0.29 | inf, inf |
| Exact repeats | 1 | 0 | 3.991 | 3.991 | 3.991 | 3.991 | 0.13 | 30.7, 30.7 |
| Panels | 3000 | 2526 | inf | inf | inf | inf |  |  |
| Writes | 32553 | 0 | 2.479 | 6.027 | 8.245 | 14.127 |  |  |

1768 further writes were not answerable throughout. Of those, 1389 failed, 0 over 11 s after they became unanswerable, and the last after 11.2 s.

| Damaged mesh | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 146 | 66 | 27.453 | inf | inf | inf | 0.28 | 98.7, inf |
| Marginals | 39 | 9 | 9.651 | inf | inf | inf | 0.29 | 32.2, inf |
| Mergeable aggregates over the whole history | 53 | 36 | inf | inf | inf | inf | 0.35 | inf, inf |
| Windows, percentiles and self-joins by key | 20 | 18 | inf | inf | inf | inf | 0.40 | inf, inf |
| Queries that must move many bytes | 8 | 5 | inf | inf | inf | inf | 3.24 | inf, inf |
| Queries of the homes with a current copy | 54 | 9 | 2.124 | inf | inf | inf | 0.28 | 7.5, inf |
| All of these with a limit under 1 s | 312 | 138 | 25.706 | inf | inf | inf | 0.29 | 88.8, inf |
| Exact repeats | 3 | 1 | 0.425 | inf | inf | inf | 0.13 | 3.3, inf |
| Panels | 6000 | 2123 | 23.234 | inf | inf | inf |  |  |
| Writes | 64962 | 0 | 0.923 | 1.599 | 3.350 | 6.208 |  |  |

1 further queries were not answerable throughout. Of those, 1 failed, 0 over 11 s after they became unanswerable, and the last after 0.0 s.

3677 further writes were not answerable throughout. Of those, 2860 failed, 0 over 11 s after they became unanswerable, and the last after 4.0 s.

| Storm | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 235 | 175 | inf | inf | inf | inf | 0.28 | inf, inf |
| Marginals | 47 | 38 | inf | inf | inf | inf | 0.28 | inf, inf |
| Mergeable aggregates over the whole history | 64 | 50 | inf | inf | inf | inf | 0.35 | inf, inf |
| Windows, percentiles and self-joins by key | 29 | 28 | inf | inf | inf | inf | 0.45 | inf, inf |
| Queries that must move many bytes | 11 | 11 | inf | inf | inf | inf | 1.88 | inf, inf |
| Queries of the homes with a current copy | 99 | 61 | inf | inf | inf | inf | 0.28 | inf, inf |
| All of these with a limit under 1 s | 475 | 353 | inf | inf | inf | inf | 0.29 | inf, inf |
| Exact repeats | 13 | 4 | 7.313 | inf | inf | inf | 0.13 | 41.9, inf |
| Panels | 7366 | 5229 | inf | inf | inf | inf |  |  |
| Writes | 96773 | 0 | 1.307 | 4.269 | 6.997 | 12.338 |  |  |
| Not counted as answerable: only one of two candidates was reachable | 1706 | 1706 | inf | inf | inf | inf |  |  |

1707 further queries were not answerable throughout. Of those, 1707 failed, 405 over 11 s after they became unanswerable, and the last after 32.2 s.

6187 further writes were not answerable throughout. Of those, 4489 failed, 4 over 11 s after they became unanswerable, and the last after 14.5 s.

| Storm with unreadable fragments | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 4 | 0 | 0.042 | 0.077 | 0.077 | 0.077 | 0.02 | 1.7, 5.2 |
| Queries of the homes with a current copy | 27 | 21 | inf | inf | inf | inf | 0.28 | inf, inf |
| All of these with a limit under 1 s | 31 | 21 | inf | inf | inf | inf | 0.28 | inf, inf |
| Exact repeats | 1 | 0 | 2.616 | 2.616 | 2.616 | 2.616 | 0.10 | 26.2, 26.2 |
| Panels | 240 | 173 | inf | inf | inf | inf |  |  |
| Writes | 43229 | 0 | 0.065 | 0.872 | 5.600 | 7.081 |  |  |
| Not counted as answerable: only one of two candidates was reachable | 2902 | 2902 | inf | inf | inf | inf |  |  |

2902 further queries were not answerable throughout. Of those, 2902 failed, 526 over 11 s after they became unanswerable, and the last after 13.6 s.

3268 further writes were not answerable throughout. Of those, 2245 failed, 0 over 11 s after they became unanswerable, and the last after 10.4 s.

The driver submitted 42430 statements late, by up to 5.46 s, because it was busy or had to connect. Their times include that.

Of 530 answerable ad-hoc queries in the storm, 362 have a baseline on the damaged mesh, and 84 finished within 3 s plus 1.5 times that.

Of 7606 answerable panels in the storm, 4899 have a baseline on the damaged mesh, and 1278 finished within 3 s plus 1.5 times that.

Wrong answers: 0. Other misses: 11647.

**The storm got worse.** The seed gives another mesh and other faults, and the driver was late by up to 5.5 s, so the runs do not isolate a change.

| Answerable panels | Previous run | This run |
| --- | --- | --- |
| Misses on the damaged mesh | 43% | 35% |
| Misses in the storm | 51% | 71% |
| Damaged mesh, median of the answered `faults_per_cause` and `load_per_hour`, which have no join | 2.1 and 1.9 s | 2.5 and 2.1 s |
| The same for `load_per_region`, `top_meters` and `busiest_switches`, which use a holder index | 6.1, 7.9 and 4.8 s | 27.8, 23.0 and 24.0 s |

Two changes were meant to help, and neither is shown to. A holder correction now goes only to the subtrees that it concerns, which rested on reading the code and not on a trace. A query now queues for 10 s instead of 1 s while
a link is down, which turned some refusals into timeouts and filled the coordinators' 256 slots. Neither was measured by itself.

What stands in the way is the time of joins on a holder index when replicas stand in for homes. The next step is a trace of one such join on a damaged mesh without load. The suspects, none confirmed:

1. A replica lacks its home's registrations, so the guessed holders are wrong, the plan runs twice, and the query asks for a new epoch.
2. One failed registration call ends a home's registrations until the next epoch, so its new keys stay pending in every query.
3. The leader's directory, or a replica's copy of the epoch, is missing, and queries wait for a refresh.

A small trial speaks against the first as the whole cause. On 96 small nodes with calm writes and four nodes killed, `load_per_region` took 0.30 s instead of 0.24 s for 40 s, with no more bytes. That trial had no failed
or lossy links, no storm of writes and no screens.

Queries without a join take 2 s there, against a limit of 0.28 s, so the panels' target would be missed even then.
