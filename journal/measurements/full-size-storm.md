# All six scenarios at full size

Commit `1bea1197`, seed 46599, 34 billion rows and a monitored model of 100 million variables. The machines and the columns are those of [the first runs](full-size-history.md), whose last
section has the questions. Each figure is one run, and no answer was wrong.

## Where the time goes (scenario 1, first runs)

Times are seconds. Triples are the times until half, 90% and all of the nodes had finished a phase. Shares are of all nodes' time until 90% had computed.

| Query | Took | Limit | Attempts | Arrived | Pinned | Computed | Finished | Computing | Sending | Disk | Waiting for | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `load_per_region` | 0.25 | 0.13 | 1 | 0.07, 0.09, 0.13 | 0.07, 0.09, 0.13 | 0.10, 0.12, 0.24 | 0.25, 0.28, 0.35 | 2% | 2% | 0% | job 55%, peer 40% | s012, 23.9 ms beyond the latency between it and s402 |
| `three_linked_faults` | 0.37 | 0.12 | 1 | 0.06, 0.09, 0.11 | 0.06, 0.09, 0.11 | 0.24, 0.26, 0.37 | 0.25, 0.28, 0.37 | 1% | 2% | 0% | peer 75%, job 21% | s049, 78.7 ms beyond the latency between it and s316 |
| `linked_fault_pairs_per_cause` | 0.33 | 0.12 | 1 | 0.07, 0.09, 0.11 | 0.07, 0.09, 0.11 | 0.12, 0.15, 0.20 | 0.32, 0.35, 0.43 | 1% | 3% | 0% | peer 54%, job 41% | s002, 63.4 ms beyond the latency between it and s497 |
| `latest_faults` | 0.32 | 0.12 | 1 | 0.09, 0.10, 0.12 | 0.09, 0.10, 0.12 | 0.16, 0.17, 0.21 | 0.32, 0.36, 0.42 | 1% | 4% | 0% | peer 58%, job 38% | s049, 48.1 ms beyond the latency between it and s316 |
| `readings_of_meter` | 0.21 | 0.13 | 1 | 0.07, 0.10, 0.12 | 0.07, 0.10, 0.12 | 0.08, 0.10, 0.12 | 0.10, 0.13, 0.21 | 0% | 1% | 0% | job 72%, peer 26% | s562, 19.1 ms beyond the latency between it and s055 |
| `voltage_sags_per_substation` | 0.31 | 0.10 | 1 | 0.06, 0.07, 0.11 | 0.06, 0.07, 0.11 | 0.11, 0.13, 0.31 | 0.34, 0.37, 0.46 | 1% | 3% | 0% | peer 57%, job 38% | s430, 104.9 ms beyond the latency between it and s141 |
| `faults_per_cause` | 0.21 | 0.12 | 1 | 0.06, 0.08, 0.11 | 0.06, 0.08, 0.11 | 0.06, 0.08, 0.11 | 0.08, 0.13, 0.20 | 1% | 1% | 0% | job 72%, peer 26% | s002, 17.9 ms beyond the latency between it and s497 |
| `most_loaded_feeders` | 0.30 | 0.10 | 1 | 0.06, 0.07, 0.11 | 0.06, 0.07, 0.11 | 0.12, 0.14, 0.20 | 0.36, 0.39, 0.45 | 3% | 3% | 0% | peer 57%, job 37% | s452, 69.4 ms beyond the latency between it and s045 |
| `top_meters` | 0.36 | 0.12 | 1 | 0.06, 0.08, 0.16 | 0.06, 0.08, 0.16 | 0.11, 0.16, 0.26 | 0.36, 0.40, 0.46 | 1% | 3% | 0% | peer 59%, job 37% | s095, 60.4 ms beyond the latency between it and s453 |
| `silent_meters_per_tariff` | 0.34 | 0.12 | 1 | 0.06, 0.08, 0.11 | 0.06, 0.08, 0.11 | 0.10, 0.13, 0.21 | 0.30, 0.34, 0.41 | 1% | 3% | 0% | peer 52%, job 44% | s428, 97.4 ms beyond the latency between it and s248 |
| `hourly_load_of_region` | 0.29 | 0.12 | 1 | 0.07, 0.09, 0.16 | 0.07, 0.09, 0.16 | 0.14, 0.18, 0.21 | 0.30, 0.34, 0.40 | 1% | 3% | 0% | peer 62%, job 34% | s045, 23.4 ms beyond the latency between it and s430 |
| `busiest_switches` | 0.31 | 0.12 | 1 | 0.06, 0.08, 0.12 | 0.06, 0.08, 0.12 | 0.10, 0.13, 0.22 | 0.31, 0.35, 0.45 | 1% | 3% | 0% | peer 51%, job 44% | s453, 72.2 ms beyond the latency between it and s095 |
| `open_switches_per_kind` | 0.33 | 0.10 | 1 | 0.05, 0.07, 0.12 | 0.05, 0.07, 0.12 | 0.10, 0.15, 0.22 | 0.36, 0.39, 0.45 | 1% | 3% | 0% | peer 63%, job 32% | s538, 129.8 ms beyond the latency between it and s582 |
| `suspect_meter_count` | 0.39 | 0.12 | 1 | 0.06, 0.08, 0.18 | 0.06, 0.08, 0.18 | 0.08, 0.12, 0.31 | 0.41, 0.44, 0.51 | 1% | 3% | 0% | job 50%, peer 46% | s428, 197.0 ms beyond the latency between it and s248 |
| `revenue_per_customer_class` | 0.33 | 0.12 | 1 | 0.06, 0.08, 0.10 | 0.06, 0.08, 0.10 | 0.12, 0.14, 0.20 | 0.33, 0.37, 0.45 | 1% | 3% | 0% | peer 55%, job 41% | s248, 72.8 ms beyond the latency between it and s510 |
| `daily_load_of_customer` | 0.27 | 0.12 | 1 | 0.06, 0.08, 0.11 | 0.06, 0.08, 0.11 | 0.14, 0.16, 0.19 | 0.15, 0.19, 0.26 | 1% | 1% | 0% | peer 60%, job 37% | s326, 15.2 ms beyond the latency between it and s251 |
| `load_of_postcode` | 0.28 | 0.13 | 1 | 0.07, 0.09, 0.13 | 0.07, 0.09, 0.13 | 0.15, 0.17, 0.19 | 0.17, 0.20, 0.27 | 1% | 4% | 0% | peer 56%, job 39% | s622, 12.2 ms beyond the latency between it and s485 |
| `orders_on_faulted_sections` | 0.29 | 0.13 | 1 | 0.06, 0.09, 0.13 | 0.06, 0.09, 0.13 | 0.07, 0.10, 0.24 | 0.10, 0.18, 0.29 | 1% | 2% | 0% | job 65%, peer 32% | s058, 15.5 ms beyond the latency between it and s214 |
| `faults_of_nearby_nodes` | 0.03 | 0.01 | 1 | 0.01, 0.01, 0.01 | 0.01, 0.01, 0.01 | 0.01, 0.01, 0.01 | 0.01, 0.02, 0.02 | 8% | 5% | 0% | job 66%, peer 20% | s253, 6.4 ms beyond the latency between it and s079 |
| `load_against_previous_day` | 0.32 | 0.12 | 1 | 0.06, 0.08, 0.14 | 0.06, 0.08, 0.14 | 0.12, 0.17, 0.32 | 0.35, 0.38, 0.46 | 1% | 3% | 0% | peer 64%, job 32% | s629, 88.3 ms beyond the latency between it and s173 |
| `load_of_unlisted_meters` | 0.32 | 0.13 | 1 | 0.06, 0.08, 0.15 | 0.06, 0.08, 0.15 | 0.12, 0.16, 0.22 | 0.32, 0.36, 0.44 | 1% | 2% | 0% | peer 58%, job 38% | s463, 26.5 ms beyond the latency between it and s402 |
| `fault_free_length_per_region` | 0.27 | 0.13 | 1 | 0.07, 0.09, 0.12 | 0.07, 0.09, 0.12 | 0.12, 0.15, 0.27 | 0.28, 0.31, 0.41 | 1% | 3% | 0% | peer 51%, job 45% | s038, 43.3 ms beyond the latency between it and s569 |
| `unpaid_invoices_per_day` | 0.03 | 0.01 | 1 | 0.00, 0.01, 0.01 | 0.01, 0.01, 0.01 | 0.02, 0.02, 0.02 | 0.02, 0.02, 0.02 | 11% | 7% | 0% | peer 62%, job 20% | s626, 6.3 ms beyond the latency between it and s120 |
| `failure_in_storm` | 0.50 | 0.11 | 1 | 0.06, 0.08, 0.16 | 0.06, 0.08, 0.16 | 0.07, 0.09, 0.32 | 0.50, 0.54, 0.60 | 0% | 2% | 0% | job 71%, peer 27% | s463, 62.8 ms beyond the latency between it and s402 |
| `poles_after_supply_failure` | 0.37 | 0.13 | 1 | 0.07, 0.09, 0.17 | 0.07, 0.09, 0.17 | 0.07, 0.10, 0.37 | 0.44, 0.48, 0.62 | 0% | 2% | 0% | job 69%, peer 29% | s629, 54.7 ms beyond the latency between it and s173 |
| `storm_from_outages` | 0.26 | 0.12 | 1 | 0.06, 0.08, 0.10 | 0.06, 0.08, 0.11 | 0.06, 0.09, 0.26 | 0.33, 0.37, 0.44 | 0% | 2% | 0% | job 71%, peer 27% | s214, 41.7 ms beyond the latency between it and s058 |
| `supply_under_live_evidence` | 0.48 | 0.12 | 1 | 0.06, 0.09, 0.11 | 0.06, 0.09, 0.11 | 0.17, 0.19, 0.48 | 0.55, 0.59, 0.65 | 0% | 2% | 0% | peer 66%, job 32% | s629, 91.0 ms beyond the latency between it and s173 |
| `prior_of_poles` | 0.42 | 0.13 | 1 | 0.07, 0.09, 0.15 | 0.07, 0.09, 0.15 | 0.07, 0.10, 0.39 | 0.47, 0.50, 0.56 | 0% | 2% | 0% | job 73%, peer 25% | s512, 44.4 ms beyond the latency between it and s517 |
| `supply_after_inspection` | 0.36 | 0.12 | 1 | 0.06, 0.08, 0.10 | 0.06, 0.08, 0.10 | 0.06, 0.08, 0.32 | 0.39, 0.44, 0.51 | 0% | 2% | 0% | job 71%, peer 27% | s503, 33.2 ms beyond the latency between it and s463 |
| `yearly_load_per_region` | 0.36 | 0.18 | 1 | 0.07, 0.09, 0.13 | 0.07, 0.09, 0.13 | 0.14, 0.17, 0.35 | 0.31, 0.34, 0.41 | 5% | 2% | 0% | peer 54%, job 36% | s428, 119.3 ms, mostly core wait |
| `monthly_revenue_per_class` | 0.25 | 0.17 | 1 | 0.06, 0.08, 0.11 | 0.06, 0.08, 0.11 | 0.12, 0.17, 0.25 | 0.26, 0.29, 0.35 | 7% | 3% | 0% | peer 57%, job 32% | s376, 30.0 ms beyond the latency between it and s030 |
| `load_profile_of_tariff` | 0.78 | 0.19 | 1 | 0.06, 0.08, 0.10 | 0.06, 0.08, 0.10 | 0.16, 0.26, 0.70 | 0.33, 0.38, 0.78 | 21% | 2% | 0% | peer 54%, job 21%, core 2% | s428, 550.6 ms, mostly computing: 381.6 ms of CPU time and 58268100 stored rows, against medians of 40.6 ms and 10961735 |
| `voltage_statistics_per_region` | 0.41 | 0.29 | 1 | 0.06, 0.07, 0.11 | 0.06, 0.07, 0.11 | 0.14, 0.18, 0.41 | 0.33, 0.37, 0.44 | 13% | 2% | 0% | peer 54%, job 27%, core 3% | s428, 246.5 ms, mostly computing: 157.6 ms of CPU time and 58268133 stored rows, against medians of 14.4 ms and 10961741 |
| `data_quality_per_substation` | 0.37 | 0.20 | 1 | 0.07, 0.09, 0.17 | 0.07, 0.09, 0.17 | 0.14, 0.18, 0.36 | 0.32, 0.35, 0.43 | 5% | 2% | 0% | peer 54%, job 38% | s428, 62.8 ms beyond the latency between it and s248 |
| `largest_consumers` | 0.34 | 0.20 | 1 | 0.07, 0.09, 0.12 | 0.07, 0.09, 0.12 | 0.13, 0.16, 0.33 | 0.28, 0.31, 0.38 | 5% | 4% | 0% | peer 47%, job 43% | s428, 77.9 ms, mostly core wait |
| `system_peak_hours` | 0.49 | 0.19 | 1 | 0.06, 0.08, 0.12 | 0.06, 0.08, 0.12 | 0.19, 0.31, 0.49 | 0.19, 0.31, 0.49 | 5% | 36% | 0% | peer 40%, job 18% | s442, 85.6 ms beyond the latency between it and s585 |
| `voltage_histogram` | 0.83 | 0.20 | 1 | 0.08, 0.11, 0.23 | 0.08, 0.11, 0.23 | 0.12, 0.21, 0.73 | 0.17, 0.27, 0.82 | 20% | 0% | 0% | job 40%, peer 36%, core 3% | s428, 522.6 ms, mostly computing: 316.2 ms of CPU time and 58261412 stored rows, against medians of 30.7 ms and 10960491 |
| `monthly_history_of_meter` | 0.19 | 0.12 | 1 | 0.06, 0.08, 0.10 | 0.06, 0.08, 0.10 | 0.07, 0.08, 0.10 | 0.08, 0.13, 0.18 | 1% | 1% | 0% | job 72%, peer 25% | s149, 10.7 ms beyond the latency between it and s043 |
| `monthly_faults_per_cause` | 0.28 | 0.21 | 1 | 0.08, 0.10, 0.13 | 0.08, 0.10, 0.13 | 0.09, 0.15, 0.28 | 0.11, 0.16, 0.28 | 3% | 2% | 0% | job 50%, peer 45% | s058, 17.6 ms beyond the latency between it and s402 |
| `worst_sections` | 0.36 | 0.19 | 1 | 0.06, 0.09, 0.17 | 0.06, 0.09, 0.17 | 0.12, 0.16, 0.27 | 0.31, 0.35, 0.41 | 5% | 2% | 0% | peer 55%, job 36% | s428, 82.7 ms, mostly core wait |
| `interruptions_by_region_and_severity` | 0.37 | 0.19 | 1 | 0.07, 0.09, 0.11 | 0.07, 0.09, 0.11 | 0.15, 0.18, 0.31 | 0.37, 0.40, 0.45 | 6% | 3% | 0% | peer 55%, job 34% | s428, 152.7 ms, mostly core wait |
| `faulted_sections_per_cause` | 0.36 | 0.20 | 1 | 0.07, 0.09, 0.12 | 0.07, 0.09, 0.12 | 0.13, 0.15, 0.28 | 0.33, 0.36, 0.41 | 6% | 2% | 0% | peer 49%, job 43% | s428, 118.7 ms, mostly core wait |
| `switch_operations_by_weekday` | 0.46 | 0.19 | 1 | 0.07, 0.09, 0.15 | 0.07, 0.09, 0.15 | 0.14, 0.21, 0.38 | 0.49, 0.52, 0.66 | 7% | 2% | 0% | peer 57%, job 32% | s536, 280.3 ms, mostly stall |
| `reading_gaps` | 3.50 | 0.23 | 1 | 0.07, 0.10, 0.15 | 0.07, 0.10, 0.15 | 1.12, 1.68, 3.41 | 1.21, 1.90, 3.49 | 24% | 0% | 0% | peer 71%, job 4% | s428, 3213.5 ms, mostly computing: 1695.3 ms of CPU time and 58261442 stored rows, against medians of 253.3 ms and 10960491 |
| `duplicate_readings` | 2.81 | 0.19 | 1 | 0.05, 0.07, 0.14 | 0.05, 0.07, 0.14 | 0.99, 1.36, 2.74 | 1.11, 1.90, 2.81 | 20% | 0% | 0% | peer 73%, job 3%, core 3% | s140, 2610.1 ms, mostly core wait |
| `median_load_per_meter` | 2.46 | 0.41 | 1 | 0.06, 0.08, 0.11 | 0.06, 0.08, 0.11 | 1.07, 1.40, 2.39 | 1.16, 1.59, 2.45 | 23% | 1% | 0% | peer 70%, job 4%, core 3% | s428, 2187.4 ms, mostly core wait |
| `low_voltage_percentile_per_feeder` | 1.12 | 0.42 | 1 | 0.06, 0.08, 0.11 | 0.06, 0.08, 0.11 | 1.01, 1.02, 1.04 | 1.02, 1.05, 1.11 | 5% | 1% | 0% | peer 87%, job 5% | s428, 534.3 ms, mostly computing: 302.0 ms of CPU time and 58268130 stored rows, against medians of 36.5 ms and 10961735 |
| `repeated_faults` | 1.50 | 0.24 | 1 | 0.07, 0.09, 0.11 | 0.07, 0.09, 0.11 | 0.56, 0.85, 1.34 | 0.64, 1.06, 1.49 | 23% | 1% | 0% | peer 68%, job 7% | s428, 1193.7 ms, mostly computing: 946.2 ms of CPU time and 58654940 stored rows, against medians of 125.6 ms and 10954522 |
| `switch_state_at_fault` | 4.02 | 0.35 | 1 | 0.08, 0.10, 0.18 | 0.08, 0.10, 0.18 | 0.90, 1.63, 3.91 | 1.19, 2.36, 4.00 | 33% | 0% | 0% | peer 60%, job 4%, core 2% | s428, 3675.9 ms, mostly core wait |
| `trips_after_faults` | 2.78 | 0.33 | 2 | 0.49, 0.51, 0.54 | 0.49, 0.51, 0.55 | 0.75, 1.47, 2.70 | 0.98, 1.98, 2.77 | 26% | 4% | 0% | peer 63%, job 5% | s428, 2023.4 ms, mostly computing: 1689.5 ms of CPU time and 117486649 stored rows, against medians of 128.2 ms and 22030366 |
| `mean_daily_peak_per_tariff` | 1.25 | 0.22 | 1 | 0.06, 0.08, 0.10 | 0.06, 0.08, 0.10 | 0.53, 0.75, 1.14 | 0.59, 0.93, 1.23 | 23% | 1% | 0% | peer 65%, job 7%, core 3% | s428, 996.7 ms, mostly core wait |
| `voltage_load_correlation` | 1.41 | 0.67 | 1 | 0.07, 0.09, 0.14 | 0.07, 0.09, 0.15 | 0.56, 0.82, 1.29 | 0.67, 1.00, 1.40 | 28% | 1% | 0% | peer 61%, job 8%, core 2% | s428, 1134.4 ms, mostly computing: 810.5 ms of CPU time and 58261472 stored rows, against medians of 167.9 ms and 10960521 |
| `jumps_against_previous_week` | 4.04 | 0.24 | 1 | 0.07, 0.09, 0.16 | 0.07, 0.09, 0.16 | 0.95, 1.92, 3.94 | 1.40, 2.83, 4.03 | 34% | 1% | 0% | peer 61%, job 3% | s428, 3751.9 ms, mostly computing: 2932.3 ms of CPU time and 58261472 stored rows, against medians of 463.4 ms and 10960521 |
| `spikes_above_moving_sum` | 2.99 | 0.24 | 1 | 0.06, 0.08, 0.12 | 0.06, 0.08, 0.13 | 1.29, 2.02, 2.91 | 1.47, 2.32, 2.98 | 25% | 0% | 0% | peer 71%, job 3% | s428, 2727.5 ms, mostly computing: 2094.1 ms of CPU time and 58261472 stored rows, against medians of 306.6 ms and 10960521 |
| `longest_open_switches` | 2.65 | 0.23 | 1 | 0.06, 0.07, 0.10 | 0.06, 0.07, 0.10 | 0.80, 1.57, 2.58 | 1.31, 2.09, 2.64 | 28% | 0% | 0% | peer 67%, job 3% | s430, 1296.4 ms, mostly computing: 1431.0 ms of CPU time and 41189894 stored rows, against medians of 292.4 ms and 10952386 |
| `feeder_peaks_of_region` | 7.14 | 1.24 | 3 | 5.06, 5.08, 5.15 | 5.06, 5.08, 5.15 | 5.88, 6.61, 7.05 | 6.62, 6.69, 7.13 | 5% | 3% | 0% | peer 87%, job 4% | s592, 1085.4 ms beyond the latency between it and s072 |
| `monthly_total_per_meter` | 9.98 | 6.38 | 1 | 0.07, 0.12, 0.36 | 0.07, 0.12, 0.36 | 0.10, 0.17, 9.42 | 0.36, 1.13, 9.42 | 2% | 38% | 0% | job 46%, peer 15% | s070, 8369.1 ms beyond the latency between it and s481 |
| `billing_reconciliation` | 12.60 | 3.54 | 2 | 0.74, 0.76, 0.81 | 0.74, 0.76, 0.81 | 12.45, 12.48, 12.53 | 12.46, 12.51, 12.60 | 1% | 4% | 0% | peer 94% | s622, 7948.5 ms beyond the latency between it and s485 |
| `load_per_meter_model` | 14.19 | 3.08 | 1 | 0.06, 0.08, 0.14 | 0.06, 0.08, 0.14 | 14.06, 14.07, 14.12 | 14.07, 14.11, 14.19 | 1% | 3% | 0% | peer 96% | s622, 13242.1 ms beyond the latency between it and s485 |
| `debt_per_region` | 13.27 | 5.01 | 1 | 0.09, 0.11, 0.14 | 0.09, 0.11, 0.14 | 3.54, 3.60, 13.17 | 3.61, 4.09, 13.27 | 0% | 22% | 0% | peer 76% | s622, 8494.5 ms beyond the latency between it and s485 |
| `repair_cost_per_fault` | 1.91 | 1.25 | 1 | 0.08, 0.10, 0.15 | 0.09, 0.10, 0.15 | 0.18, 0.24, 1.85 | 0.38, 0.49, 1.91 | 3% | 12% | 0% | peer 54%, job 30% | s505, 1069.2 ms beyond the latency between it and s004 |
| `export_of_feeder` | 2.41 | 1.03 | 2 | 0.34, 0.36, 0.40 | 0.34, 0.36, 0.40 | 0.41, 0.45, 2.01 | 0.59, 0.65, 2.01 | 0% | 3% | 0% | peer 64%, job 32% | s255, 1144.5 ms beyond the latency between it and s064 |

| Class | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 23 | 0 | 0.310 | 0.358 | 0.389 | 0.389 | 0.12 | 2.7, 3.3 |
| Marginals | 6 | 0 | 0.373 | 0.502 | 0.502 | 0.502 | 0.12 | 3.0, 4.6 |
| Mergeable aggregates over the whole history | 14 | 0 | 0.362 | 0.785 | 0.828 | 0.828 | 0.19 | 1.8, 4.1 |
| Windows, percentiles and self-joins by key | 12 | 0 | 2.647 | 4.020 | 4.040 | 4.040 | 0.24 | 8.5, 16.9 |
| Queries that must move many bytes | 7 | 0 | 9.979 | 14.195 | 14.195 | 14.195 | 3.08 | 2.7, 5.7 |
| All of these with a limit under 1 s | 55 | 0 | 0.358 | 2.781 | 4.040 | 4.040 | 0.13 | 2.7, 16.9 |
| Writes | 5945 | 0 | 0.032 | 0.056 | 0.211 | 0.375 |  |  |

Wrong answers: 0. Other misses: 0.

History aggregates fell from 1.06 to 0.36 s in the median, and per-key queries from 8.2 to 2.6 s. The runs differ by many commits, so these are not the gains of single changes. Per-key queries now wait for the
largest node alone, at 15 to 50 ns a row. Recent windows and transfers did not change.

## Peak (scenario 2, 45 s)

| Class | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 135 | 0 | 0.317 | 0.464 | 1.130 | 1.153 | 0.12 | 2.7, 9.4 |
| Marginals | 27 | 0 | 0.530 | 0.765 | 0.961 | 0.961 | 0.12 | 4.6, 8.0 |
| Mergeable aggregates over the whole history | 41 | 0 | 0.377 | 0.890 | 2.952 | 2.952 | 0.19 | 1.9, 15.5 |
| Windows, percentiles and self-joins by key | 16 | 0 | 7.184 | 11.252 | 12.425 | 12.425 | 0.24 | 27.4, 57.0 |
| Queries that must move many bytes | 6 | 0 | 4.456 | 9.646 | 9.646 | 9.646 | 2.37 | 1.4, 6.2 |
| All of these with a limit under 1 s | 220 | 0 | 0.344 | 1.010 | 10.780 | 12.425 | 0.12 | 2.7, 57.0 |
| Writes | 35319 | 0 | 0.032 | 0.217 | 0.378 | 0.628 |  |  |

Wrong answers: 0. Other misses: 0.

## Screens (scenario 3, 45 s)

| Class | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 135 | 0 | 0.350 | 1.143 | 1.739 | 1.848 | 0.12 | 3.0, 60.9 |
| Marginals | 27 | 0 | 0.703 | 1.086 | 1.450 | 1.450 | 0.12 | 5.9, 11.2 |
| Mergeable aggregates over the whole history | 41 | 0 | 0.497 | 1.333 | 5.768 | 5.768 | 0.19 | 2.5, 28.6 |
| Windows, percentiles and self-joins by key | 16 | 0 | 7.755 | 15.535 | 15.661 | 15.661 | 0.24 | 26.5, 82.2 |
| Queries that must move many bytes | 6 | 0 | 1.763 | 9.022 | 9.022 | 9.022 | 2.37 | 0.9, 3.8 |
| All of these with a limit under 1 s | 220 | 0 | 0.431 | 1.577 | 13.468 | 15.661 | 0.12 | 3.5, 82.2 |
| Panels | 4500 | 0 | 1.219 | 1.737 | 2.205 | 2.477 |  |  |
| Writes | 35627 | 0 | 0.039 | 0.392 | 0.823 | 1.245 |  |  |

Wrong answers: 0. Other misses: 0.

In a burst of panels, a coordinator's log shows 0.25 to 0.75 s of planning for each: its one core plans 40 shapes at once.

## Real links (scenario 4, 30 s)

| Class | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 90 | 0 | 0.903 | 1.160 | 1.783 | 1.783 | 0.24 | 3.7, 7.2 |
| Marginals | 18 | 0 | 1.302 | 1.755 | 1.919 | 1.919 | 0.24 | 5.4, 8.0 |
| Mergeable aggregates over the whole history | 27 | 0 | 1.136 | 5.377 | 5.679 | 5.679 | 0.32 | 3.5, 17.5 |
| Windows, percentiles and self-joins by key | 11 | 0 | 7.891 | 12.563 | 13.808 | 13.808 | 0.36 | 20.5, 38.1 |
| Queries that must move many bytes | 4 | 0 | 10.194 | 15.317 | 15.317 | 15.317 | 2.69 | 3.8, 4.2 |
| All of these with a limit under 1 s | 147 | 0 | 1.008 | 2.304 | 12.563 | 13.808 | 0.25 | 3.9, 38.1 |
| Writes | 28834 | 0 | 0.126 | 0.596 | 1.095 | 1.827 |  |  |

Wrong answers: 0. Other misses: 0.

## Storm (scenario 5)

| Onset | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 95 | 54 | inf | inf | inf | inf | 0.24 | inf, inf |
| Marginals | 17 | 9 | inf | inf | inf | inf | 0.25 | inf, inf |
| Mergeable aggregates over the whole history | 32 | 18 | inf | inf | inf | inf | 0.31 | inf, inf |
| Windows, percentiles and self-joins by key | 9 | 7 | inf | inf | inf | inf | 0.55 | inf, inf |
| Queries that must move many bytes | 6 | 2 | 21.331 | inf | inf | inf | 2.81 | 10.1, inf |
| Queries of the homes with a current copy | 30 | 16 | inf | inf | inf | inf | 0.24 | inf, inf |
| All of these with a limit under 1 s | 183 | 104 | inf | inf | inf | inf | 0.24 | inf, inf |
| Exact repeats | 1 | 0 | 0.677 | 0.677 | 0.677 | 0.677 | 0.14 | 4.8, 4.8 |
| Panels | 3000 | 2156 | inf | inf | inf | inf |  |  |
| Writes | 32582 | 0 | 1.300 | 3.615 | 4.826 | 6.413 |  |  |

1 further queries were not answerable throughout. Of those, 1 failed, 0 over 11 s after they became unanswerable, and the last after 0.0 s.

1882 further writes were not answerable throughout. Of those, 1121 failed, 0 over 11 s after they became unanswerable, and the last after 1.7 s.

| Damaged mesh | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 147 | 78 | inf | inf | inf | inf | 0.24 | inf, inf |
| Marginals | 39 | 23 | inf | inf | inf | inf | 0.24 | inf, inf |
| Mergeable aggregates over the whole history | 53 | 25 | 13.482 | inf | inf | inf | 0.32 | 41.9, inf |
| Windows, percentiles and self-joins by key | 20 | 20 | inf | inf | inf | inf | 0.35 | inf, inf |
| Queries that must move many bytes | 8 | 3 | 10.527 | inf | inf | inf | 3.48 | 4.9, inf |
| Queries of the homes with a current copy | 54 | 4 | 1.457 | 4.570 | inf | inf | 0.24 | 6.2, inf |
| All of these with a limit under 1 s | 313 | 150 | 9.971 | inf | inf | inf | 0.25 | 38.6, inf |
| Exact repeats | 3 | 0 | 0.769 | 22.048 | 22.048 | 22.048 | 0.11 | 4.3, 9.6 |
| Panels | 6000 | 2560 | 6.366 | inf | inf | inf |  |  |
| Writes | 65062 | 0 | 0.765 | 1.289 | 2.104 | 5.935 |  |  |

3868 further writes were not answerable throughout. Of those, 2243 failed, 0 over 11 s after they became unanswerable, and the last after 0.0 s.

| Storm | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 265 | 110 | 7.931 | inf | inf | inf | 0.24 | 36.6, inf |
| Marginals | 52 | 41 | inf | inf | inf | inf | 0.24 | inf, inf |
| Mergeable aggregates over the whole history | 77 | 54 | inf | inf | inf | inf | 0.32 | inf, inf |
| Windows, percentiles and self-joins by key | 34 | 29 | inf | inf | inf | inf | 0.36 | inf, inf |
| Queries that must move many bytes | 10 | 8 | inf | inf | inf | inf | 1.44 | inf, inf |
| Queries of the homes with a current copy | 99 | 39 | 3.246 | inf | inf | inf | 0.23 | 14.1, inf |
| All of these with a limit under 1 s | 529 | 275 | inf | inf | inf | inf | 0.24 | inf, inf |
| Exact repeats | 13 | 1 | 0.205 | 1.195 | inf | inf | 0.08 | 4.0, inf |
| Panels | 8994 | 4613 | inf | inf | inf | inf |  |  |
| Writes | 96928 | 0 | 0.619 | 1.279 | 2.775 | 6.593 |  |  |
| Not counted as answerable: only one of two candidates was reachable | 12 | 3 | 20.536 | inf | inf | inf | nan | nan, inf |

27 further queries were not answerable throughout. Of those, 13 failed, 8 over 11 s after they became unanswerable, and the last after 30.0 s.

6461 further writes were not answerable throughout. Of those, 3765 failed, 0 over 11 s after they became unanswerable, and the last after 10.2 s.

| Storm with unreadable fragments | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 4 | 0 | 0.023 | 0.077 | 0.077 | 0.077 | 0.01 | 2.2, 3.8 |
| Queries of the homes with a current copy | 27 | 0 | 0.765 | 2.262 | 3.101 | 3.101 | 0.24 | 3.3, 12.9 |
| All of these with a limit under 1 s | 31 | 0 | 0.741 | 2.119 | 3.101 | 3.101 | 0.23 | 3.1, 12.9 |
| Exact repeats | 1 | 0 | 0.139 | 0.139 | 0.139 | 0.139 | 0.01 | 13.9, 13.9 |
| Panels | 240 | 0 | 0.407 | 0.692 | 1.061 | 1.350 |  |  |
| Writes | 45423 | 0 | 0.064 | 0.547 | 1.819 | 2.760 |  |  |
| Not counted as answerable: only one of two candidates was reachable | 1545 | 1545 | inf | inf | inf | inf |  |  |

2902 further queries were not answerable throughout. Of those, 2902 failed, 439 over 11 s after they became unanswerable, and the last after 22.6 s.

3403 further writes were not answerable throughout. Of those, 2099 failed, 0 over 11 s after they became unanswerable, and the last after 3.0 s.

The driver submitted 7560 statements late, by up to 2.27 s, because it was busy or had to connect. Their times include that.

Of 582 answerable ad-hoc queries in the storm, 340 have a baseline on the damaged mesh, and 217 finished within 3 s plus 1.5 times that.

Of 9234 answerable panels in the storm, 4812 have a baseline on the damaged mesh, and 3192 finished within 3 s plus 1.5 times that.

Wrong answers: 0. Other misses: 10317.

Nearly all misses are `53000`, and they occur on the damaged mesh without further faults too. There, panels that join through a holder index took 3 to 8 s, and the others 2 s. Our guess from reading the code, which [the next run](full-size-shuffle.md#storm-scenario-5) did not confirm: a replica
has none of its home's registered keys, so its guess is wrong in nearly every query. The leader then sent every shared key since the epoch to all ranks, and the plan ran a second time. Admission measured those bytes, and refused.

## Restoration (scenario 6)

| Blackout and restarts | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 14 | 0 | 0.071 | 7.142 | 7.174 | 7.174 | 0.01 | 2.7, 698.3 |
| Queries of the homes with a current copy | 80 | 60 | inf | inf | inf | inf | 0.24 | inf, inf |
| All of these with a limit under 1 s | 94 | 60 | inf | inf | inf | inf | 0.23 | inf, inf |
| Exact repeats | 3 | 0 | 0.028 | 0.055 | 0.055 | 0.055 | 0.01 | 2.8, 5.5 |
| Writes | 38512 | 582 | 0.063 | 0.373 | inf | inf |  |  |
| Loads, with retries | 788 | 0 | 4.461 | 36.371 | 53.191 | 57.313 |  |  |

402 further queries were not answerable throughout. Of those, 356 failed, 76 over 11 s after they became unanswerable, and the last after 30.0 s.

12687 further writes were not answerable throughout. Of those, 11759 failed, 675 over 11 s after they became unanswerable, and the last after 18.4 s.

| First minute after the restarts | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 170 | 0 | 1.293 | 3.105 | 10.274 | 10.422 | 0.24 | 5.3, 43.4 |
| Marginals | 43 | 0 | 1.604 | 3.070 | 3.901 | 3.901 | 0.24 | 6.9, 17.0 |
| Mergeable aggregates over the whole history | 47 | 0 | 1.771 | 3.545 | 19.059 | 19.059 | 0.32 | 5.1, 59.4 |
| Windows, percentiles and self-joins by key | 20 | 14 | inf | inf | inf | inf | 0.55 | inf, inf |
| Queries that must move many bytes | 6 | 0 | 10.312 | 22.334 | 22.334 | 22.334 | 3.48 | 3.5, 7.4 |
| Queries of the homes with a current copy | 63 | 0 | 0.699 | 1.054 | 1.495 | 1.495 | 0.24 | 3.0, 6.5 |
| All of these with a limit under 1 s | 344 | 14 | 1.307 | 3.901 | inf | inf | 0.24 | 5.0, inf |
| Exact repeats | 7 | 0 | 0.207 | 0.345 | 0.345 | 0.345 | 0.08 | 2.3, 4.2 |
| Writes | 38295 | 0 | 0.393 | 0.894 | 2.593 | 4.080 |  |  |
| Loads, with retries | 56 | 0 | 2.897 | 3.799 | 4.989 | 4.989 |  |  |

11 further queries were not answerable throughout. Of those, 0 failed, 0 over 11 s after they became unanswerable, and the last after 0.0 s.

106 further writes were not answerable throughout. Of those, 61 failed, 0 over 11 s after they became unanswerable, and the last after 3.0 s.

| Second minute after the restarts | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 168 | 0 | 1.253 | 2.237 | 3.797 | 3.861 | 0.24 | 5.3, 16.8 |
| Marginals | 33 | 0 | 1.613 | 2.372 | 2.787 | 2.787 | 0.24 | 6.5, 11.1 |
| Mergeable aggregates over the whole history | 51 | 0 | 1.585 | 3.033 | 14.554 | 14.554 | 0.31 | 4.9, 45.3 |
| Windows, percentiles and self-joins by key | 19 | 9 | 28.957 | inf | inf | inf | 0.37 | 84.7, inf |
| Queries that must move many bytes | 9 | 2 | 11.762 | inf | inf | inf | 2.81 | 4.4, inf |
| Queries of the homes with a current copy | 56 | 0 | 0.655 | 0.949 | 1.214 | 1.214 | 0.23 | 2.8, 5.1 |
| All of these with a limit under 1 s | 327 | 9 | 1.247 | 2.877 | inf | inf | 0.24 | 5.0, inf |
| Exact repeats | 9 | 0 | 0.147 | 8.362 | 8.362 | 8.362 | 0.08 | 1.9, 3.7 |
| Writes | 38340 | 0 | 0.353 | 0.774 | 1.198 | 1.846 |  |  |

60 further writes were not answerable throughout. Of those, 60 failed, 0 over 11 s after they became unanswerable, and the last after 0.0 s.

| Restored | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 158 | 0 | 1.377 | 2.325 | 2.900 | 2.991 | 0.24 | 5.6, 12.4 |
| Marginals | 30 | 0 | 1.600 | 2.120 | 2.313 | 2.313 | 0.24 | 6.4, 9.5 |
| Mergeable aggregates over the whole history | 58 | 0 | 1.515 | 5.542 | 19.560 | 19.560 | 0.32 | 4.7, 54.1 |
| Windows, percentiles and self-joins by key | 27 | 18 | inf | inf | inf | inf | 0.36 | inf, inf |
| Queries that must move many bytes | 6 | 0 | 1.730 | 21.349 | 21.349 | 21.349 | 1.44 | 1.2, 14.8 |
| Queries of the homes with a current copy | 61 | 0 | 0.789 | 1.033 | 2.400 | 2.400 | 0.23 | 3.3, 10.0 |
| All of these with a limit under 1 s | 334 | 18 | 1.378 | 4.940 | inf | inf | 0.25 | 5.4, inf |
| Exact repeats | 8 | 0 | 0.256 | 20.442 | 20.442 | 20.442 | 0.09 | 2.8, 5.4 |
| Writes | 61718 | 0 | 0.125 | 0.710 | 1.098 | 1.727 |  |  |

1 further queries were not answerable throughout. Of those, 1 failed, 0 over 11 s after they became unanswerable, and the last after 0.0 s.

78 further writes were not answerable throughout. Of those, 73 failed, 0 over 11 s after they became unanswerable, and the last after 0.0 s.

The driver submitted 493 statements late, by up to 5.35 s, because it was busy or had to connect. Their times include that.

Wrong answers: 0. Other misses: 1436.

No command was needed, and from the first minute after the restarts no answerable write failed. The per-key queries time out because they arrive faster than the largest node's core can finish them: 21 a minute, of about 3 s each.
During the blackout, 35 queries by `has_current_copy` left out a home that the schedule counts as readable, and 25 timed out. [A replay](../design/absent-nodes.md#queries-of-the-current-copies-during-the-restarts) explains both.
