# Full size, on the final design

The questions: do all six scenarios meet their targets on a fresh seed, with windows that include the present, and how fast is the best peer at this size?

Commit `86bbf59e`, seed 83014, which was drawn after it. Each figure is one run, and no answer was wrong. Two grids of 640 one-core nodes ran at the same time, one with uniform and one with real links, on 80 machines each.
I started 82 for each, and left out the two that a loop of 3 s found slowest. The others ran that loop at 54 to 100% of the fastest. On the uniform grid, steal time was 11% of the busy time on the median machine, 29% at the
90th percentile, and 50% at most. **These machines were slower than those of [the previous run](full-size-groups.md),** perhaps because of the two grids, so the runs do not show which code is faster.

Three later commits change the product: a pause of writes to several homes for a starved read, a wait for a query slot during an outage, and a check of a handover's position. None ran at this size.

## Beside release `c8142634`

The release's figures are from a review with other data and machines, 35.6 billion rows and closed windows. Times are seconds. Triples are the times until half, 90% and all nodes had finished a phase.

| Query | Limit | Release: took | Computed | Why the last was last | Now: shape |
| --- | --- | --- | --- | --- | --- |
| Five-table sum over an hour | 0.12 | 0.33 | 0.08, 0.12, 0.29 | Further trips over the mesh | `load_per_region`, 0.23 |
| The same over a year | 0.19 | 1.02 | 0.38, 0.78, 1.02 | 0.90 s of CPU time | `yearly_load_per_region`, 0.46 |
| `lag` by meter over a year | 0.23 | 17.9 | 5.4, 11.1, 17.8 | 14.2 s of CPU time | `reading_gaps`, 1.67 |
| Median of each meter | 0.43 | 19.3 | 12.8, 13.5, 17.2 | Three passes on the largest node | `median_load_per_meter`, 1.82 |
| Faults that repeat within a minute | 0.23 | 20.1 | 3.2, 11.4, 20.1 | 19.6 s of CPU time | `repeated_faults`, 1.35 |
| Groups by a joined key and time | about 0.5 | 17.4 | 0.12, 0.40, 17.3 | One link was busy for 14.6 s | `feeder_peaks_of_region`, 1.99 |
| Marginals | 0.12 | Refused | | A limit of the holder index | 0.40 in the median |

## Where the time goes (scenario 1, first runs)

Shares are of all nodes' time until 90% had computed.

| Query | Took | Limit | Attempts | Arrived | Pinned | Computed | Finished | Computing | Sending | Disk | Waiting for | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `latest_faults` | 0.22 | 0.11 | 1 | 0.07, 0.09, 0.10 | 0.07, 0.09, 0.10 | 0.10, 0.12, 0.22 | 0.25, 0.28, 0.33 | 1% | 4% | 0% | job 48%, peer 47% | s385, 25.4 ms beyond the latency between it and s057 |
| `voltage_sags_per_substation` | 0.21 | 0.12 | 1 | 0.06, 0.08, 0.11 | 0.06, 0.08, 0.11 | 0.09, 0.11, 0.21 | 0.24, 0.28, 0.34 | 1% | 3% | 0% | job 54%, peer 41% | s610, 11.9 ms beyond the latency between it and s036 |
| `most_loaded_feeders` | 0.24 | 0.11 | 1 | 0.05, 0.07, 0.10 | 0.05, 0.07, 0.10 | 0.08, 0.10, 0.19 | 0.27, 0.30, 0.34 | 5% | 2% | 0% | job 47%, peer 45% | s341, 83.0 ms, mostly core wait |
| `top_meters` | 0.20 | 0.12 | 1 | 0.06, 0.08, 0.10 | 0.06, 0.08, 0.10 | 0.08, 0.10, 0.12 | 0.23, 0.26, 0.33 | 2% | 3% | 0% | job 55%, peer 39% | s610, 13.8 ms beyond the latency between it and s036 |
| `silent_meters_per_tariff` | 0.17 | 0.11 | 1 | 0.05, 0.07, 0.08 | 0.05, 0.07, 0.08 | 0.07, 0.08, 0.10 | 0.21, 0.23, 0.28 | 1% | 3% | 0% | job 56%, peer 40% | s476, 5.4 ms beyond the latency between it and s525 |
| `busiest_switches` | 0.20 | 0.11 | 1 | 0.05, 0.07, 0.09 | 0.05, 0.07, 0.09 | 0.07, 0.10, 0.12 | 0.22, 0.24, 0.29 | 2% | 3% | 0% | job 50%, peer 45% | s149, 20.5 ms beyond the latency between it and s081 |
| `open_switches_per_kind` | 0.26 | 0.14 | 1 | 0.08, 0.09, 0.13 | 0.08, 0.09, 0.13 | 0.10, 0.12, 0.16 | 0.27, 0.30, 0.38 | 1% | 2% | 0% | job 57%, peer 39% | s610, 19.8 ms beyond the latency between it and s036 |
| `suspect_meter_count` | 0.17 | 0.11 | 1 | 0.05, 0.07, 0.09 | 0.05, 0.07, 0.09 | 0.06, 0.08, 0.10 | 0.20, 0.23, 0.28 | 1% | 3% | 0% | job 60%, peer 36% | s533, 6.5 ms beyond the latency between it and s036 |
| `fault_free_length_per_region` | 0.22 | 0.12 | 1 | 0.06, 0.08, 0.11 | 0.06, 0.08, 0.11 | 0.09, 0.11, 0.22 | 0.25, 0.29, 0.36 | 1% | 3% | 0% | job 56%, peer 40% | s062, 22.1 ms beyond the latency between it and s081 |
| `unpaid_invoices_per_day` | 0.12 | 0.07 | 1 | 0.03, 0.06, 0.06 | 0.06, 0.06, 0.06 | 0.08, 0.11, 0.11 | 0.08, 0.11, 0.11 | 1% | 3% | 0% | peer 73%, job 24% | s044, 8.7 ms beyond the latency between it and s396 |
| `failure_in_storm` | 0.41 | 0.14 | 1 | 0.08, 0.09, 0.11 | 0.08, 0.09, 0.11 | 0.08, 0.10, 0.33 | 0.43, 0.46, 0.55 | 0% | 2% | 0% | job 75%, peer 23% | s355, 53.3 ms beyond the latency between it and s173 |
| `poles_after_supply_failure` | 0.39 | 0.14 | 1 | 0.08, 0.09, 0.14 | 0.08, 0.09, 0.14 | 0.08, 0.10, 0.36 | 0.44, 0.47, 0.55 | 0% | 2% | 0% | job 76%, peer 22% | s218, 53.0 ms beyond the latency between it and s464 |
| `storm_from_outages` | 0.40 | 0.12 | 1 | 0.07, 0.09, 0.12 | 0.07, 0.09, 0.12 | 0.07, 0.10, 0.26 | 0.39, 0.42, 0.50 | 0% | 2% | 0% | job 70%, peer 28% | s173, 19.6 ms beyond the latency between it and s355 |
| `supply_under_live_evidence` | 0.53 | 0.14 | 1 | 0.08, 0.09, 0.12 | 0.08, 0.09, 0.12 | 0.23, 0.24, 0.52 | 0.61, 0.65, 0.75 | 0% | 2% | 0% | peer 69%, job 30% | s514, 26.2 ms beyond the latency between it and s286 |
| `prior_of_poles` | 0.40 | 0.13 | 1 | 0.07, 0.09, 0.11 | 0.07, 0.09, 0.11 | 0.07, 0.09, 0.31 | 0.39, 0.43, 0.49 | 0% | 2% | 0% | job 69%, peer 29% | s173, 26.2 ms beyond the latency between it and s355 |
| `supply_after_inspection` | 0.35 | 0.11 | 1 | 0.05, 0.07, 0.11 | 0.05, 0.07, 0.11 | 0.06, 0.08, 0.30 | 0.38, 0.42, 0.50 | 0% | 2% | 0% | job 65%, peer 33% | s283, 18.5 ms beyond the latency between it and s295 |
| `yearly_load_per_region` | 0.46 | 0.19 | 1 | 0.07, 0.09, 0.13 | 0.07, 0.09, 0.13 | 0.12, 0.18, 0.45 | 0.32, 0.36, 0.46 | 7% | 2% | 0% | peer 53%, job 36%, core 3% | s064, 255.4 ms, mostly core wait |
| `monthly_revenue_per_class` | 0.49 | 0.21 | 1 | 0.08, 0.10, 0.17 | 0.08, 0.10, 0.17 | 0.15, 0.25, 0.48 | 0.33, 0.36, 0.48 | 7% | 1% | 0% | peer 58%, job 31%, core 3% | s119, 261.0 ms, mostly computing: 137.6 ms of CPU time and 51701551 stored rows, against medians of 15.0 ms and 10985261 |
| `load_profile_of_tariff` | 1.18 | 0.19 | 1 | 0.08, 0.10, 0.15 | 0.08, 0.10, 0.15 | 0.18, 0.40, 1.10 | 0.36, 0.63, 1.18 | 23% | 1% | 2% | peer 54%, job 15%, core 5% | s119, 910.0 ms, mostly computing: 565.5 ms of CPU time and 51701551 stored rows, against medians of 68.5 ms and 10985261 |
| `voltage_statistics_per_region` | 0.60 | 0.32 | 1 | 0.08, 0.11, 0.22 | 0.09, 0.11, 0.22 | 0.16, 0.25, 0.53 | 0.38, 0.47, 0.60 | 11% | 2% | 0% | peer 56%, job 28%, core 3% | s119, 171.6 ms, mostly computing: 96.9 ms of CPU time and 51701610 stored rows, against medians of 15.5 ms and 10985267 |
| `data_quality_per_substation` | 0.46 | 0.19 | 1 | 0.07, 0.10, 0.15 | 0.07, 0.10, 0.15 | 0.11, 0.17, 0.46 | 0.30, 0.34, 0.46 | 6% | 2% | 0% | peer 52%, job 38% | s018, 238.1 ms, mostly computing: 158.5 ms of CPU time and 38208079 stored rows, against medians of 6.1 ms and 10985267 |
| `largest_consumers` | 0.30 | 0.19 | 1 | 0.06, 0.09, 0.15 | 0.06, 0.09, 0.15 | 0.10, 0.15, 0.29 | 0.28, 0.31, 0.38 | 6% | 4% | 0% | peer 48%, job 40% | s064, 95.8 ms, mostly disk |
| `system_peak_hours` | 0.75 | 0.19 | 1 | 0.07, 0.11, 0.20 | 0.07, 0.11, 0.21 | 0.21, 0.35, 0.75 | 0.21, 0.35, 0.75 | 6% | 31% | 0% | peer 42%, job 19% | s567, 221.0 ms, mostly core wait |
| `voltage_histogram` | 0.61 | 0.19 | 1 | 0.06, 0.08, 0.13 | 0.06, 0.09, 0.13 | 0.11, 0.23, 0.53 | 0.17, 0.40, 0.60 | 23% | 1% | 1% | peer 46%, job 26%, core 3% | s552, 452.0 ms, mostly computing: 196.4 ms of CPU time and 41577744 stored rows, against medians of 36.4 ms and 10984009 |
| `monthly_history_of_meter` | 0.29 | 0.14 | 1 | 0.08, 0.10, 0.15 | 0.09, 0.10, 0.15 | 0.09, 0.10, 0.15 | 0.10, 0.14, 0.28 | 1% | 1% | 0% | job 78%, peer 20% | s171, 27.1 ms beyond the latency between it and s594 |
| `monthly_faults_per_cause` | 0.45 | 0.19 | 1 | 0.07, 0.09, 0.17 | 0.07, 0.09, 0.17 | 0.09, 0.17, 0.45 | 0.11, 0.19, 0.45 | 4% | 2% | 1% | peer 53%, job 40% | s064, 283.1 ms, mostly disk |
| `worst_sections` | 0.34 | 0.21 | 1 | 0.09, 0.11, 0.13 | 0.09, 0.11, 0.13 | 0.12, 0.17, 0.24 | 0.29, 0.33, 0.40 | 6% | 2% | 0% | job 48%, peer 43% | s340, 89.1 ms, mostly computing: 43.2 ms of CPU time and 57645912 stored rows, against medians of 7.1 ms and 11044958 |
| `interruptions_by_region_and_severity` | 0.32 | 0.18 | 1 | 0.07, 0.09, 0.12 | 0.07, 0.09, 0.12 | 0.11, 0.15, 0.31 | 0.28, 0.31, 0.36 | 9% | 3% | 0% | peer 46%, job 40% | s127, 61.0 ms, mostly core wait |
| `faulted_sections_per_cause` | 0.26 | 0.18 | 1 | 0.05, 0.07, 0.11 | 0.05, 0.07, 0.11 | 0.08, 0.12, 0.18 | 0.25, 0.28, 0.33 | 6% | 2% | 0% | peer 50%, job 40% | s575, 45.1 ms, mostly computing: 30.3 ms of CPU time and 26146233 stored rows, against medians of 5.4 ms and 11044706 |
| `switch_operations_by_weekday` | 0.48 | 0.19 | 1 | 0.06, 0.08, 0.12 | 0.06, 0.08, 0.12 | 0.09, 0.14, 0.38 | 0.28, 0.32, 0.47 | 13% | 2% | 2% | job 41%, peer 40%, core 2% | s551, 281.0 ms, mostly core wait |
| `reading_gaps` | 1.67 | 0.22 | 1 | 0.06, 0.08, 0.14 | 0.06, 0.08, 0.14 | 0.55, 0.92, 1.61 | 0.65, 1.07, 1.66 | 22% | 1% | 0% | peer 69%, job 6%, core 2% | s251, 1306.6 ms, mostly computing: 852.9 ms of CPU time and 36369031 stored rows, against medians of 132.1 ms and 10984009 |
| `duplicate_readings` | 0.92 | 0.21 | 1 | 0.06, 0.08, 0.13 | 0.06, 0.09, 0.13 | 0.38, 0.58, 0.83 | 0.43, 0.75, 0.91 | 17% | 1% | 0% | peer 69%, job 10%, core 3% | s551, 556.4 ms, mostly core wait |
| `median_load_per_meter` | 1.82 | 0.41 | 1 | 0.06, 0.08, 0.12 | 0.06, 0.08, 0.12 | 0.82, 1.29, 1.76 | 0.93, 1.42, 1.82 | 19% | 1% | 0% | peer 72%, core 5%, job 4% | s552, 1603.6 ms, mostly core wait |
| `low_voltage_percentile_per_feeder` | 1.14 | 0.42 | 1 | 0.07, 0.09, 0.17 | 0.07, 0.09, 0.17 | 1.04, 1.05, 1.07 | 1.05, 1.08, 1.13 | 7% | 1% | 0% | peer 85%, job 6% | s552, 572.1 ms, mostly computing: 304.9 ms of CPU time and 41582559 stored rows, against medians of 44.5 ms and 10985261 |
| `repeated_faults` | 1.35 | 0.22 | 1 | 0.06, 0.08, 0.14 | 0.06, 0.08, 0.14 | 0.48, 0.78, 1.31 | 0.56, 0.88, 1.35 | 20% | 1% | 1% | peer 70%, job 6% | s523, 1197.5 ms, mostly computing: 674.9 ms of CPU time and 44758737 stored rows, against medians of 103.4 ms and 11044706 |
| `switch_state_at_fault` | 1.36 | 0.36 | 1 | 0.08, 0.10, 0.13 | 0.08, 0.10, 0.13 | 0.37, 0.65, 1.28 | 0.45, 0.90, 1.35 | 23% | 1% | 1% | peer 62%, job 11%, core 3% | s341, 1148.5 ms, mostly computing: 861.5 ms of CPU time and 98030687 stored rows, against medians of 93.9 ms and 22066202 |
| `trips_after_faults` | 1.88 | 0.36 | 2 | 0.56, 0.59, 0.69 | 0.56, 0.59, 0.69 | 0.75, 1.12, 1.78 | 0.91, 1.33, 1.87 | 22% | 6% | 0% | peer 57%, job 13%, core 2% | s340, 1034.0 ms, mostly computing: 697.2 ms of CPU time and 115417873 stored rows, against medians of 97.9 ms and 22066232 |
| `mean_daily_peak_per_tariff` | 1.13 | 0.24 | 1 | 0.08, 0.10, 0.13 | 0.08, 0.10, 0.13 | 0.37, 0.62, 1.04 | 0.44, 0.87, 1.12 | 17% | 1% | 0% | peer 65%, job 12%, core 4% | s355, 879.5 ms, mostly core wait |
| `voltage_load_correlation` | 2.18 | 0.66 | 1 | 0.06, 0.08, 0.15 | 0.06, 0.08, 0.15 | 0.77, 1.27, 2.12 | 0.89, 1.73, 2.18 | 26% | 1% | 0% | peer 65%, core 5%, job 4% | s118, 2032.1 ms, mostly computing: 1865.0 ms of CPU time and 28772797 stored rows, against medians of 223.5 ms and 10984009 |
| `jumps_against_previous_week` | 2.55 | 0.27 | 1 | 0.08, 0.10, 0.13 | 0.08, 0.10, 0.13 | 0.55, 1.22, 2.48 | 0.85, 1.76, 2.55 | 32% | 1% | 0% | peer 58%, job 6%, core 2% | s435, 1907.9 ms, mostly other |
| `spikes_above_moving_sum` | 1.93 | 0.25 | 1 | 0.08, 0.11, 0.15 | 0.08, 0.11, 0.15 | 0.71, 1.14, 1.85 | 0.87, 1.56, 1.92 | 25% | 1% | 0% | peer 65%, job 7%, core 2% | s373, 1605.5 ms, mostly core wait |
| `longest_open_switches` | 1.56 | 0.22 | 1 | 0.06, 0.08, 0.11 | 0.06, 0.08, 0.11 | 0.37, 0.85, 1.49 | 0.71, 1.24, 1.54 | 27% | 1% | 0% | peer 63%, job 7%, core 2% | s552, 1301.1 ms, mostly computing: 774.8 ms of CPU time and 41906555 stored rows, against medians of 153.2 ms and 11037007 |
| `feeder_peaks_of_region` | 1.99 | 0.98 | 1 | 0.11, 0.14, 0.18 | 0.11, 0.14, 0.18 | 0.77, 1.29, 1.89 | 1.30, 1.42, 1.98 | 2% | 5% | 0% | peer 87%, job 7% | s452, 1026.0 ms beyond the latency between it and s366 |
| `monthly_total_per_meter` | 14.17 | 6.39 | 1 | 0.12, 0.18, 0.22 | 0.12, 0.18, 0.22 | 0.17, 2.09, 13.34 | 0.31, 2.19, 13.34 | 1% | 19% | 0% | peer 74%, job 6% | s540, 6803.8 ms beyond the latency between it and s339 |
| `billing_reconciliation` | 2.27 | 2.57 | 1 | 0.08, 0.10, 0.13 | 0.08, 0.10, 0.13 | 1.39, 1.57, 2.27 | 1.45, 1.69, 2.27 | 3% | 17% | 0% | peer 75%, job 4% | s551, 341.7 ms beyond the latency between it and s068 |
| `load_per_meter_model` | 0.33 | 3.10 | 1 | 0.07, 0.09, 0.13 | 0.07, 0.09, 0.13 | 0.18, 0.20, 0.22 | 0.20, 0.26, 0.40 | 1% | 1% | 0% | peer 65%, job 32% | s109, 26.5 ms beyond the latency between it and s127 |
| `debt_per_region` | 4.21 | 2.99 | 1 | 0.10, 0.11, 0.15 | 0.10, 0.11, 0.15 | 1.05, 1.10, 4.12 | 1.09, 1.22, 4.20 | 0% | 38% | 0% | peer 55%, job 6% | s632, 2490.2 ms beyond the latency between it and s559 |
| `repair_cost_per_fault` | 2.17 | 1.26 | 1 | 0.10, 0.12, 0.15 | 0.10, 0.12, 0.15 | 0.19, 0.22, 2.09 | 0.34, 0.46, 2.16 | 3% | 10% | 0% | peer 48%, job 38% | s049, 767.9 ms beyond the latency between it and s155 |
| `export_of_feeder` | 1.64 | 0.66 | 2 | 0.31, 0.33, 0.35 | 0.31, 0.33, 0.35 | 0.33, 0.35, 1.56 | 0.49, 0.53, 1.56 | 0% | 5% | 0% | job 56%, peer 39% | s018, 629.0 ms beyond the latency between it and s524 |
| `load_per_region` | 0.23 | 0.11 | 1 | 0.06, 0.08, 0.11 | 0.06, 0.08, 0.11 | 0.08, 0.11, 0.23 | 0.27, 0.30, 0.34 | 2% | 3% | 0% | peer 49%, job 46% | s551, 33.0 ms, mostly core wait |
| `three_linked_faults` | 0.37 | 0.11 | 1 | 0.07, 0.09, 0.11 | 0.07, 0.09, 0.11 | 0.25, 0.27, 0.30 | 0.26, 0.31, 0.37 | 1% | 2% | 0% | peer 77%, job 19% | s178, 49.1 ms beyond the latency between it and s040 |
| `linked_fault_pairs_per_cause` | 0.29 | 0.12 | 1 | 0.07, 0.09, 0.14 | 0.07, 0.09, 0.14 | 0.13, 0.15, 0.21 | 0.30, 0.33, 0.38 | 1% | 3% | 0% | peer 55%, job 40% | s355, 53.3 ms beyond the latency between it and s068 |
| `readings_of_meter` | 0.24 | 0.14 | 1 | 0.08, 0.10, 0.13 | 0.08, 0.10, 0.13 | 0.08, 0.10, 0.13 | 0.10, 0.14, 0.23 | 0% | 1% | 0% | job 77%, peer 21% | s533, 20.5 ms beyond the latency between it and s297 |
| `faults_per_cause` | 0.59 | 0.13 | 1 | 0.07, 0.09, 0.11 | 0.07, 0.09, 0.11 | 0.08, 0.09, 0.53 | 0.10, 0.14, 0.58 | 1% | 1% | 0% | job 75%, peer 23% | s151, 447.4 ms, mostly disk |
| `hourly_load_of_region` | 0.30 | 0.12 | 1 | 0.08, 0.09, 0.12 | 0.08, 0.09, 0.12 | 0.13, 0.17, 0.22 | 0.30, 0.33, 0.39 | 1% | 4% | 0% | peer 59%, job 36% | s171, 35.4 ms, mostly core wait |
| `revenue_per_customer_class` | 0.26 | 0.14 | 1 | 0.08, 0.09, 0.11 | 0.08, 0.09, 0.11 | 0.12, 0.15, 0.16 | 0.26, 0.30, 0.37 | 2% | 3% | 0% | job 49%, peer 46% | s444, 14.1 ms beyond the latency between it and s363 |
| `daily_load_of_customer` | 0.27 | 0.12 | 1 | 0.06, 0.08, 0.12 | 0.06, 0.08, 0.12 | 0.16, 0.18, 0.20 | 0.17, 0.20, 0.26 | 2% | 1% | 0% | peer 64%, job 32% | s341, 23.9 ms beyond the latency between it and s472 |
| `load_of_postcode` | 0.31 | 0.12 | 1 | 0.06, 0.08, 0.12 | 0.06, 0.08, 0.12 | 0.17, 0.20, 0.24 | 0.19, 0.23, 0.30 | 1% | 3% | 0% | peer 66%, job 30% | s480, 21.0 ms beyond the latency between it and s013 |
| `orders_on_faulted_sections` | 0.28 | 0.14 | 1 | 0.08, 0.10, 0.12 | 0.08, 0.10, 0.12 | 0.09, 0.11, 0.20 | 0.12, 0.16, 0.27 | 1% | 2% | 0% | job 72%, peer 26% | s563, 10.7 ms beyond the latency between it and s485 |
| `faults_of_nearby_nodes` | 0.02 | 0.01 | 1 | 0.01, 0.01, 0.01 | 0.01, 0.01, 0.01 | 0.01, 0.01, 0.01 | 0.01, 0.02, 0.02 | 7% | 8% | 0% | job 58%, peer 26% | s245, 4.6 ms beyond the latency between it and s201 |
| `load_against_previous_day` | 0.32 | 0.11 | 1 | 0.05, 0.07, 0.14 | 0.05, 0.07, 0.14 | 0.11, 0.16, 0.31 | 0.33, 0.36, 0.40 | 2% | 3% | 0% | peer 65%, job 30% | s089, 110.5 ms beyond the latency between it and s110 |
| `load_of_unlisted_meters` | 0.25 | 0.12 | 1 | 0.06, 0.08, 0.11 | 0.06, 0.08, 0.11 | 0.11, 0.14, 0.16 | 0.27, 0.30, 0.38 | 1% | 3% | 0% | peer 55%, job 40% | s150, 20.2 ms beyond the latency between it and s356 |

| Class | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 23 | 0 | 0.239 | 0.316 | 0.589 | 0.589 | 0.12 | 2.0, 4.5 |
| Recent windows, until now | 13 | 0 | 0.278 | 0.368 | 0.589 | 0.589 | 0.12 | 2.2, 4.5 |
| Recent windows, closed | 10 | 0 | 0.202 | 0.239 | 0.258 | 0.258 | 0.11 | 1.8, 2.2 |
| Marginals | 6 | 0 | 0.400 | 0.529 | 0.529 | 0.529 | 0.13 | 3.1, 3.8 |
| Mergeable aggregates over the whole history | 14 | 0 | 0.459 | 0.754 | 1.185 | 1.185 | 0.19 | 2.3, 6.2 |
| Windows, percentiles and self-joins by key | 12 | 0 | 1.555 | 2.181 | 2.555 | 2.555 | 0.25 | 4.7, 9.5 |
| Queries that must move many bytes | 7 | 0 | 2.165 | 14.173 | 14.173 | 14.173 | 2.57 | 1.7, 2.5 |
| All of these with a limit under 1 s | 57 | 0 | 0.393 | 1.818 | 2.555 | 2.555 | 0.14 | 2.4, 9.5 |
| Writes | 4316 | 0 | 0.032 | 0.048 | 0.126 | 0.628 |  |  |

The driver submitted 25 statements late, by up to 0.56 s, because it was busy or had to connect. Their times include that.

Wrong answers: 0. Other misses: 0.

## Peak and screens (scenarios 2 and 3, 40 s each)

| Query | Took | Limit | Attempts | Arrived | Pinned | Computed | Finished | Computing | Sending | Disk | Waiting for | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `jumps_against_previous_week` | 7.50 | 0.27 | 1 | 0.08, 0.13, 0.22 | 0.08, 0.13, 0.22 | 0.72, 1.80, 7.42 | 1.10, 2.53, 7.50 | 23% | 0% | 0% | peer 63%, core 8%, job 5% | s435, 6562.3 ms, mostly computing: 6260.6 ms of CPU time and 26121494 stored rows, against medians of 304.6 ms and 10984159 |
| `voltage_load_correlation` | 7.84 | 0.66 | 1 | 0.08, 0.15, 0.20 | 0.08, 0.15, 0.22 | 1.02, 2.20, 7.75 | 1.29, 3.83, 7.83 | 14% | 0% | 0% | peer 75%, core 6%, job 4% | s168, 7157.0 ms, mostly core wait |
| `spikes_above_moving_sum` | 5.69 | 0.25 | 1 | 0.07, 0.10, 0.14 | 0.08, 0.10, 0.14 | 1.03, 2.30, 5.58 | 1.61, 3.27, 5.68 | 13% | 0% | 0% | peer 75%, core 8%, job 3% | s119, 5071.6 ms, mostly core wait |
| `reading_gaps` | 4.91 | 0.22 | 1 | 0.07, 0.10, 0.17 | 0.07, 0.10, 0.17 | 0.92, 2.37, 4.82 | 1.38, 2.91, 4.90 | 9% | 0% | 0% | peer 81%, core 6%, job 3% | s583, 4722.3 ms, mostly computing: 2839.0 ms of CPU time and 39453459 stored rows, against medians of 129.9 ms and 10984189 |

| Class | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 120 | 0 | 0.322 | 0.504 | 0.745 | 1.012 | 0.12 | 2.7, 7.6 |
| Recent windows, until now | 69 | 0 | 0.343 | 0.530 | 1.012 | 1.012 | 0.12 | 2.9, 7.6 |
| Recent windows, closed | 51 | 0 | 0.293 | 0.423 | 0.631 | 0.631 | 0.12 | 2.4, 5.3 |
| Marginals | 24 | 0 | 0.560 | 0.770 | 0.809 | 0.809 | 0.12 | 4.7, 6.2 |
| Mergeable aggregates over the whole history | 36 | 0 | 0.526 | 1.727 | 3.081 | 3.081 | 0.19 | 2.6, 16.1 |
| Windows, percentiles and self-joins by key | 14 | 0 | 3.107 | 7.500 | 7.838 | 7.838 | 0.25 | 9.7, 28.0 |
| Queries that must move many bytes | 6 | 0 | 2.849 | 6.885 | 6.885 | 6.885 | 3.10 | 1.3, 3.4 |
| All of these with a limit under 1 s | 195 | 0 | 0.381 | 1.630 | 7.500 | 7.838 | 0.12 | 3.0, 28.0 |
| Writes | 28319 | 0 | 0.023 | 0.123 | 0.319 | 0.526 |  |  |

The driver submitted 5 statements late, by up to 0.04 s, because it was busy or had to connect. Their times include that.

Wrong answers: 0. Other misses: 0.

| Query | Took | Limit | Attempts | Arrived | Pinned | Computed | Finished | Computing | Sending | Disk | Waiting for | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `jumps_against_previous_week` | 11.78 | 0.27 | 1 | 0.04, 0.06, 0.07 | 0.04, 0.06, 0.07 | 0.46, 1.44, 2.31 | 3.67, 11.76, 11.78 | 24% | 0% | 0% | peer 72%, job 3% | s038, 1.9 ms beyond the latency between it and s250 |
| `jumps_against_previous_week` | 6.88 | 0.27 | 1 | 0.00, 0.00, 0.00 | 0.00, 0.00, 0.00 | 1.05, 1.05, 1.05 | 6.88, 6.88, 6.88 | 48% | 0% | 0% | core 45%, peer 7% | s622, 0.3 ms, mostly computing: 498.8 ms of CPU time and 17785956 stored rows, against medians of 498.8 ms and 17785956 |

| Class | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 120 | 0 | 0.344 | 1.200 | 2.221 | 2.494 | 0.12 | 2.8, 19.1 |
| Recent windows, until now | 67 | 0 | 0.350 | 1.200 | 2.494 | 2.494 | 0.12 | 2.9, 17.7 |
| Recent windows, closed | 53 | 0 | 0.338 | 1.244 | 2.221 | 2.221 | 0.12 | 2.6, 19.1 |
| Marginals | 24 | 0 | 0.646 | 1.270 | 1.605 | 1.605 | 0.13 | 5.1, 11.5 |
| Mergeable aggregates over the whole history | 36 | 0 | 0.666 | 2.479 | 4.589 | 4.589 | 0.19 | 3.4, 25.4 |
| Windows, percentiles and self-joins by key | 14 | 0 | 4.150 | 11.214 | 11.784 | 11.784 | 0.25 | 17.3, 43.9 |
| Queries that must move many bytes | 6 | 0 | 1.731 | 4.198 | 4.198 | 4.198 | 3.10 | 0.7, 1.8 |
| All of these with a limit under 1 s | 195 | 0 | 0.430 | 2.114 | 11.214 | 11.784 | 0.13 | 3.2, 43.9 |
| Panels | 4000 | 0 | 1.406 | 2.374 | 2.859 | 3.084 |  |  |
| Panels, until now | 2488 | 0 | 1.410 | 2.379 | 2.876 | 3.084 |  |  |
| Panels, closed | 1512 | 0 | 1.404 | 2.345 | 2.825 | 3.020 |  |  |
| Writes | 29317 | 0 | 0.025 | 0.321 | 1.073 | 1.602 |  |  |

The driver submitted 3 statements late, by up to 0.03 s, because it was busy or had to connect. Their times include that.

Wrong answers: 0. Other misses: 0.

Four further runs of the screens took 20 s each. The machines became slower during the first two.

| `cutwise.delegation` | Windows | Panels: p50, p99 | Seven queries by key: p50, slowest |
| --- | --- | --- | --- |
| `off` | open | 1.64, 3.21 | 1.9, 5.0 |
| `on` | open | 1.80, 3.27 | **4.5, 6.3** |
| `on` | closed | Interrupted | |
| `off` | closed | 1.17, 1.64 | 1.8, 3.5 |

**The one complete pair is against delegation:** three overlapping queries took 5.4 to 6.3 s instead of 1.5 to 1.9 s. Copies are often on the same starved machine, where a second run only takes CPU time from the first. One pair on such machines does not
outweigh [the repeated runs on idle ones](../design/delegation.md#gain-by-itself), so it stays on, but its gain at this size is unproven.

The interrupted run followed the creation and removal of a rollup of 35 million rows by meter. The queries that use the meters' index all waited until about its 29th second, and at least five timed out. I infer a new build of that index. Its trace was not kept.

## Real links at peak (scenario 4, 40 s)

| Query | Took | Limit | Attempts | Arrived | Pinned | Computed | Finished | Computing | Sending | Disk | Waiting for | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `jumps_against_previous_week` | 6.22 | 0.42 | 1 | 0.12, 0.17, 0.29 | 0.12, 0.17, 0.29 | 0.82, 1.81, 6.12 | 1.22, 2.70, 6.22 | 22% | 1% | 0% | peer 63%, job 7%, core 6% | s477, 5577.0 ms, mostly core wait |
| `spikes_above_moving_sum` | 6.05 | 0.44 | 1 | 0.14, 0.19, 0.27 | 0.14, 0.19, 0.27 | 1.16, 2.28, 5.91 | 1.79, 3.27, 6.05 | 13% | 0% | 0% | peer 72%, core 9%, job 6% | s114, 5359.8 ms, mostly computing: 2512.6 ms of CPU time and 39846311 stored rows, against medians of 181.1 ms and 10984099 |
| `repeated_faults` | 5.20 | 0.39 | 1 | 0.15, 0.19, 0.36 | 0.15, 0.19, 0.36 | 0.69, 1.11, 5.06 | 0.85, 1.49, 5.19 | 14% | 1% | 0% | peer 72%, job 10%, core 3% | s425, 4621.1 ms, mostly core wait |
| `voltage_load_correlation` | 5.57 | 0.80 | 1 | 0.11, 0.17, 0.28 | 0.11, 0.17, 0.28 | 0.97, 2.32, 5.43 | 1.47, 3.97, 5.57 | 14% | 1% | 0% | peer 75%, core 6%, job 4% | s114, 4949.8 ms, mostly core wait |

| Class | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 120 | 0 | 0.655 | 0.912 | 1.331 | 1.345 | 0.28 | 2.3, 5.2 |
| Recent windows, until now | 69 | 0 | 0.773 | 1.072 | 1.345 | 1.345 | 0.28 | 2.6, 5.2 |
| Recent windows, closed | 51 | 0 | 0.609 | 0.748 | 0.920 | 0.920 | 0.28 | 2.0, 2.9 |
| Marginals | 24 | 0 | 1.078 | 1.697 | 2.184 | 2.184 | 0.28 | 3.9, 8.4 |
| Mergeable aggregates over the whole history | 36 | 0 | 0.684 | 1.337 | 2.658 | 2.658 | 0.35 | 1.8, 8.0 |
| Windows, percentiles and self-joins by key | 14 | 0 | 2.897 | 6.055 | 6.225 | 6.225 | 0.43 | 6.3, 14.9 |
| Queries that must move many bytes | 6 | 0 | 4.843 | 7.871 | 7.871 | 7.871 | 4.38 | 1.4, 3.4 |
| All of these with a limit under 1 s | 195 | 0 | 0.733 | 1.697 | 6.055 | 6.225 | 0.28 | 2.5, 14.9 |
| Writes | 30081 | 0 | 0.063 | 0.357 | 0.619 | 0.866 |  |  |

The driver submitted 20 statements late, by up to 0.05 s, because it was busy or had to connect. Their times include that.

Wrong answers: 0. Other misses: 0.

## Storm (scenario 5, `--duration 60`, after 10 s of screens)

| Query | Took | Limit | Attempts | Arrived | Pinned | Computed | Finished | Computing | Sending | Disk | Waiting for | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `jumps_against_previous_week` | 30.01 (57014) | 0.42 |  | 19.45, 19.45, 19.45 | 19.45, 19.45, 19.45 | 19.63, 19.63, 19.63 | never, never, never | 23% | 20% | 0% | peer 43%, core 13% | s422, 9825.9 ms lost to a failure of its link to s466 |
| `jumps_against_previous_week` | 30.01 (57014) | 0.42 |  | 21.26, 21.39, 21.82 | 21.26, 21.39, 21.82 | 21.67, 22.35, 34.79 | 22.49, 23.66, never | 4% | 2% | 0% | peer 75%, job 14%, core 5% | s460, 19186.3 ms lost to a failure of its link to s466 |

| Onset | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 95 | 4 | 2.142 | 9.542 | inf | inf | 0.28 | 8.2, inf |
| Recent windows, until now | 50 | 2 | 2.326 | 11.027 | inf | inf | 0.28 | 8.5, inf |
| Recent windows, closed | 45 | 2 | 1.544 | 9.022 | inf | inf | 0.28 | 5.9, inf |
| Marginals | 20 | 2 | 4.123 | 10.284 | inf | inf | 0.28 | 15.9, inf |
| Mergeable aggregates over the whole history | 22 | 1 | 3.861 | 10.538 | inf | inf | 0.35 | 10.5, inf |
| Windows, percentiles and self-joins by key | 7 | 0 | 8.718 | 11.872 | 11.872 | 11.872 | 0.39 | 14.8, 25.6 |
| Queries that must move many bytes | 5 | 0 | 8.439 | 12.226 | 12.226 | 12.226 | 7.11 | 1.0, 8.3 |
| Queries of the homes with a current copy | 33 | 0 | 1.007 | 6.199 | 11.735 | 11.735 | 0.26 | 3.4, 45.0 |
| All of these with a limit under 1 s | 177 | 7 | 2.223 | 10.428 | inf | inf | 0.28 | 7.7, inf |
| Panels | 3000 | 59 | 3.094 | 13.098 | inf | inf |  |  |
| Panels, until now | 1866 | 33 | 3.385 | 13.760 | inf | inf |  |  |
| Panels, closed | 1134 | 26 | 2.631 | 12.314 | inf | inf |  |  |
| Writes | 32567 | 0 | 0.648 | 5.686 | 8.850 | 10.418 |  |  |

1 further queries were not answerable throughout. Of those, 1 failed, 0 over 11 s after they became unanswerable, and the last after 0.0 s.

1898 further writes were not answerable throughout. Of those, 1321 failed, 2 over 11 s after they became unanswerable, and the last after 16.1 s.

| Damaged mesh | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 77 | 0 | 0.949 | 2.245 | 3.825 | 3.825 | 0.28 | 3.5, 35.8 |
| Recent windows, until now | 49 | 0 | 0.949 | 2.333 | 2.464 | 2.464 | 0.28 | 4.0, 35.8 |
| Recent windows, closed | 28 | 0 | 0.947 | 1.716 | 3.825 | 3.825 | 0.28 | 3.3, 13.2 |
| Marginals | 13 | 0 | 2.070 | 2.768 | 4.421 | 4.421 | 0.28 | 6.9, 14.7 |
| Mergeable aggregates over the whole history | 29 | 0 | 1.047 | 1.405 | 1.880 | 1.880 | 0.33 | 3.0, 5.4 |
| Windows, percentiles and self-joins by key | 9 | 1 | 3.614 | inf | inf | inf | 0.43 | 6.5, inf |
| Queries that must move many bytes | 2 | 1 | 1.663 | inf | inf | inf | 1.47 | 1.1, inf |
| Queries of the homes with a current copy | 23 | 0 | 0.797 | 0.932 | 1.365 | 1.365 | 0.26 | 2.6, 5.2 |
| All of these with a limit under 1 s | 151 | 1 | 1.025 | 2.366 | 12.583 | inf | 0.29 | 3.4, inf |
| Exact repeats | 3 | 0 | 0.272 | 0.407 | 0.407 | 0.407 | 0.09 | 2.3, 3.0 |
| Panels | 3000 | 0 | 1.451 | 2.798 | 3.031 | 3.110 |  |  |
| Panels, until now | 1866 | 0 | 1.765 | 2.876 | 3.053 | 3.110 |  |  |
| Panels, closed | 1134 | 0 | 1.421 | 1.655 | 1.858 | 1.953 |  |  |
| Writes | 32526 | 0 | 0.122 | 0.658 | 0.927 | 1.269 |  |  |

2 further queries were not answerable throughout. Of those, 2 failed, 0 over 11 s after they became unanswerable, and the last after 0.0 s.

1938 further writes were not answerable throughout. Of those, 1320 failed, 0 over 11 s after they became unanswerable, and the last after 3.1 s.

| Storm | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 139 | 0 | 1.639 | 3.645 | 6.028 | 6.215 | 0.28 | 5.7, 23.2 |
| Recent windows, until now | 84 | 0 | 1.900 | 4.240 | 6.215 | 6.215 | 0.28 | 6.4, 23.2 |
| Recent windows, closed | 55 | 0 | 1.506 | 2.779 | 4.983 | 4.983 | 0.28 | 4.9, 17.8 |
| Marginals | 22 | 0 | 2.408 | 4.413 | 8.607 | 8.607 | 0.28 | 8.8, 26.1 |
| Mergeable aggregates over the whole history | 40 | 0 | 1.615 | 3.911 | 15.853 | 15.853 | 0.35 | 4.7, 47.8 |
| Windows, percentiles and self-joins by key | 10 | 3 | 15.918 | inf | inf | inf | 0.44 | 38.4, inf |
| Queries that must move many bytes | 5 | 0 | 7.761 | 13.750 | 13.750 | 13.750 | 3.75 | 2.3, 9.9 |
| Queries of the homes with a current copy | 52 | 0 | 1.029 | 1.770 | 3.139 | 3.139 | 0.26 | 3.8, 12.1 |
| All of these with a limit under 1 s | 265 | 3 | 1.632 | 4.402 | inf | inf | 0.28 | 5.5, inf |
| Exact repeats | 2 | 0 | 0.285 | 5.450 | 5.450 | 5.450 | 0.15 | 1.9, 21.0 |
| Panels | 4369 | 0 | 2.128 | 4.063 | 5.496 | 8.801 |  |  |
| Panels, until now | 2668 | 0 | 2.585 | 4.375 | 5.529 | 8.801 |  |  |
| Panels, closed | 1701 | 0 | 1.855 | 3.859 | 4.323 | 4.632 |  |  |
| Writes | 48671 | 0 | 0.385 | 1.746 | 2.996 | 4.578 |  |  |

159 further queries were not answerable throughout. Of those, 28 failed, 0 over 11 s after they became unanswerable, and the last after 30.0 s.

3024 further writes were not answerable throughout. Of those, 2084 failed, 0 over 11 s after they became unanswerable, and the last after 3.1 s.

| Storm with unreadable fragments | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 1 | 0 | 0.119 | 0.119 | 0.119 | 0.119 | 0.08 | 1.5, 1.5 |
| Recent windows, until now | 1 | 0 | 0.119 | 0.119 | 0.119 | 0.119 | 0.08 | 1.5, 1.5 |
| Queries of the homes with a current copy | 12 | 0 | 0.733 | 1.656 | 2.595 | 2.595 | 0.26 | 2.5, 10.0 |
| All of these with a limit under 1 s | 13 | 0 | 0.733 | 1.656 | 2.595 | 2.595 | 0.26 | 2.5, 10.0 |
| Exact repeats | 1 | 0 | 0.183 | 0.183 | 0.183 | 0.183 | 0.09 | 2.0, 2.0 |
| Panels | 120 | 0 | 0.526 | 0.785 | 0.840 | 0.840 |  |  |
| Panels, until now | 57 | 0 | 0.653 | 0.823 | 0.825 | 0.825 |  |  |
| Panels, closed | 63 | 0 | 0.460 | 0.785 | 0.840 | 0.840 |  |  |
| Writes | 28797 | 0 | 0.061 | 1.896 | 4.316 | 4.878 |  |  |

1447 further queries were not answerable throughout. Of those, 1447 failed, 0 over 11 s after they became unanswerable, and the last after 10.8 s.

2135 further writes were not answerable throughout. Of those, 1457 failed, 0 over 11 s after they became unanswerable, and the last after 10.3 s.

The driver submitted 14847 statements late, by up to 6.69 s, because it was busy or had to connect. Their times include that.

Of 284 answerable ad-hoc queries in the storm, 264 have a baseline on the damaged mesh, and 256 finished within 3 s plus 1.5 times that.

Of 4489 answerable panels in the storm, 4489 have a baseline on the damaged mesh, and 4486 finished within 3 s plus 1.5 times that.

Wrong answers: 0. Other misses: 71.

- 1 of class marginal (supply_after_inspection), such as on s432: 57P03: cannot write to failure_model on node s026: no live path leads to node s026
- 1 of class transfer (monthly_total_per_meter), such as on s396: 57014: canceling statement due to statement timeout
- 4 of class series (median_load_per_meter, jumps_against_previous_week, trips_after_faults, voltage_load_correlation), such as on s066: 57014: canceling statement due to statement timeout
- 4 of class recent (latest_faults, load_per_region, silent_meters_per_tariff, load_against_previous_day), such as on s066: 53000: node s066 is overloaded: all of its 256 query slots are in use
- 59 of class panel (three_linked_faults, voltage_sags_per_substation, voltage_range_per_node, load_per_substation_of_region, low_voltage_count), such as on s066: 53000: node s066 is overloaded: all of its 256 query slots are in use
- 1 of class marginal (poles_after_supply_failure), such as on s066: 53000: node s066 is overloaded: all of its 256 query slots are in use
- 1 of class history (faulted_sections_per_cause), such as on s066: 53000: node s066 is overloaded: all of its 256 query slots are in use

65 of the 66 misses at the onset are refusals for full query slots. The other is an update of a node that is off.

## Restoration (scenario 6)

| Query | Took | Limit | Attempts | Arrived | Pinned | Computed | Finished | Computing | Sending | Disk | Waiting for | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `median_load_per_meter` | 24.42 | 0.58 | 1 | 0.67, 0.73, 0.94 | 0.67, 0.73, 0.94 | 24.03, 24.16, 24.26 | 24.05, 24.24, 24.41 | 3% | 5% | 0% | peer 91% | s024, 5417.1 ms beyond the latency between it and s353 |

| Blackout and restarts | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 8 | 0 | 0.127 | 0.453 | 0.453 | 0.453 | 0.08 | 1.5, 4.2 |
| Recent windows, until now | 5 | 0 | 0.124 | 0.127 | 0.127 | 0.127 | 0.08 | 1.5, 1.6 |
| Recent windows, closed | 3 | 0 | 0.375 | 0.453 | 0.453 | 0.453 | 0.15 | 2.1, 4.2 |
| Queries of the homes with a current copy | 71 | 12 | 2.476 | inf | inf | inf | 0.26 | 8.8, inf |
| All of these with a limit under 1 s | 79 | 12 | 1.015 | inf | inf | inf | 0.26 | 3.5, inf |
| Exact repeats | 3 | 0 | 0.307 | 0.368 | 0.368 | 0.368 | 0.09 | 2.8, 3.4 |
| Writes | 36854 | 55 | 0.052 | 0.165 | 0.421 | inf |  |  |
| Loads, with retries | 788 | 0 | 8.813 | 35.081 | 52.337 | 60.002 |  |  |
| Not counted as answerable: only one of two candidates was reachable | 3 | 2 | inf | inf | inf | inf | 0.26 | inf, inf |

378 further queries were not answerable throughout. Of those, 334 failed, 74 over 11 s after they became unanswerable, and the last after 16.6 s.

14344 further writes were not answerable throughout. Of those, 12246 failed, 1241 over 11 s after they became unanswerable, and the last after 17.7 s.

| First minute after the restarts | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 181 | 0 | 0.772 | 1.464 | 4.065 | 4.346 | 0.28 | 2.6, 14.5 |
| Recent windows, until now | 104 | 0 | 0.907 | 1.464 | 3.402 | 3.709 | 0.28 | 3.1, 12.8 |
| Recent windows, closed | 77 | 0 | 0.664 | 2.059 | 4.346 | 4.346 | 0.28 | 2.3, 14.5 |
| Marginals | 35 | 1 | 1.387 | 2.805 | inf | inf | 0.28 | 4.7, inf |
| Mergeable aggregates over the whole history | 52 | 0 | 0.702 | 2.656 | 4.203 | 4.203 | 0.35 | 1.9, 10.8 |
| Windows, percentiles and self-joins by key | 17 | 1 | 2.690 | 9.318 | inf | inf | 0.39 | 5.8, inf |
| Queries that must move many bytes | 9 | 0 | 6.253 | 19.286 | 19.286 | 19.286 | 3.75 | 2.7, 3.7 |
| Queries of the homes with a current copy | 69 | 0 | 0.593 | 1.164 | 3.636 | 3.636 | 0.26 | 2.0, 13.0 |
| All of these with a limit under 1 s | 355 | 2 | 0.770 | 2.487 | 8.695 | inf | 0.28 | 2.6, inf |
| Exact repeats | 6 | 0 | 0.166 | 3.206 | 3.206 | 3.206 | 0.09 | 1.6, 2.4 |
| Writes | 38288 | 0 | 0.098 | 0.650 | 2.709 | 5.832 |  |  |
| Loads, with retries | 56 | 0 | 2.749 | 4.667 | 4.720 | 4.720 |  |  |

20 further queries were not answerable throughout. Of those, 0 failed, 0 over 11 s after they became unanswerable, and the last after 0.0 s.

114 further writes were not answerable throughout. Of those, 60 failed, 0 over 11 s after they became unanswerable, and the last after 0.0 s.

| Second minute after the restarts | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 186 | 0 | 0.774 | 1.129 | 1.419 | 1.694 | 0.28 | 2.7, 6.5 |
| Recent windows, until now | 110 | 0 | 0.828 | 1.164 | 1.307 | 1.400 | 0.28 | 2.9, 5.0 |
| Recent windows, closed | 76 | 0 | 0.691 | 1.005 | 1.694 | 1.694 | 0.28 | 2.4, 6.5 |
| Marginals | 42 | 0 | 1.431 | 1.961 | 2.891 | 2.891 | 0.28 | 4.7, 11.1 |
| Mergeable aggregates over the whole history | 47 | 0 | 0.754 | 1.531 | 2.577 | 2.577 | 0.35 | 2.1, 7.4 |
| Windows, percentiles and self-joins by key | 25 | 0 | 3.513 | 7.954 | 20.914 | 20.914 | 0.44 | 5.7, 39.0 |
| Queries that must move many bytes | 9 | 0 | 3.192 | 10.135 | 10.135 | 10.135 | 3.75 | 0.7, 4.1 |
| Queries of the homes with a current copy | 58 | 0 | 0.649 | 0.792 | 1.038 | 1.038 | 0.26 | 2.3, 4.0 |
| All of these with a limit under 1 s | 360 | 0 | 0.793 | 1.630 | 6.587 | 20.914 | 0.28 | 2.7, 39.0 |
| Exact repeats | 8 | 0 | 0.154 | 0.330 | 0.330 | 0.330 | 0.09 | 1.6, 2.7 |
| Writes | 38338 | 0 | 0.073 | 0.411 | 0.654 | 1.074 |  |  |

60 further writes were not answerable throughout. Of those, 60 failed, 0 over 11 s after they became unanswerable, and the last after 0.0 s.

| Restored | Count | Misses | p50 | p90 | p99 | Slowest | Median limit | Time over limit: p50, max |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Recent windows | 72 | 0 | 0.787 | 1.119 | 1.995 | 1.995 | 0.28 | 2.8, 6.6 |
| Recent windows, until now | 39 | 0 | 0.911 | 1.157 | 1.558 | 1.558 | 0.26 | 3.1, 6.0 |
| Recent windows, closed | 33 | 0 | 0.699 | 0.984 | 1.995 | 1.995 | 0.28 | 2.5, 6.6 |
| Marginals | 12 | 0 | 1.426 | 1.829 | 3.657 | 3.657 | 0.28 | 5.1, 11.1 |
| Mergeable aggregates over the whole history | 26 | 0 | 0.908 | 2.125 | 2.644 | 2.644 | 0.35 | 2.4, 6.6 |
| Windows, percentiles and self-joins by key | 13 | 0 | 3.498 | 23.786 | 24.417 | 24.417 | 0.43 | 8.1, 45.1 |
| Queries that must move many bytes | 2 | 0 | 0.753 | 1.912 | 1.912 | 1.912 | 1.35 | 0.1, 1.4 |
| Queries of the homes with a current copy | 26 | 0 | 0.599 | 0.917 | 1.185 | 1.185 | 0.26 | 2.0, 4.6 |
| All of these with a limit under 1 s | 149 | 0 | 0.821 | 2.264 | 23.786 | 24.417 | 0.29 | 2.9, 45.1 |
| Exact repeats | 5 | 0 | 0.202 | 5.019 | 5.019 | 5.019 | 0.15 | 1.3, 1.8 |
| Writes | 27686 | 0 | 0.058 | 0.292 | 0.554 | 0.876 |  |  |

44 further writes were not answerable throughout. Of those, 43 failed, 0 over 11 s after they became unanswerable, and the last after 0.0 s.

The driver submitted 562 statements late, by up to 4.66 s, because it was busy or had to connect. Their times include that.

Wrong answers: 0. Other misses: 143.

- 12 of class selected (load_per_current_home, faults_per_current_home), such as on s339: OMITS the readable homes s073, s215, s288
- 55 of class write (readings, factor_update, switch_states, faults, failure_model), such as on s060: 57P03: cannot write to readings: the write was not applied: node s060 has not reconciled with all of its replica candidates (s443, s038); the unreachable nodes may only be cut off and still take writes, so only if they are switched off and stay off, run the `cutwise recover` command that `cutwise st
- 2 of class transfer (feeder_peaks_of_region, billing_reconciliation), such as on s396: 57P03: no current copy of the fragments of "feeders", "meters", "readings" on s002, s004, s005, s006, s008, s010, s011, s014, s021, s022, s026, s037, s039, s041, s044, s047, s051, s053, s062, s081, s084, s094, s097, s098, s099, s106, s109, s121, s123, s127, s128, s134, s138, s139, s140, s145, s149, 
- 4 of class series (mean_daily_peak_per_tariff, spikes_above_moving_sum, low_voltage_percentile_per_feeder, repeated_faults), such as on s339: 57P03: no current copy of the fragments of "meters", "readings" on s002, s004, s005, s006, s008, s010, s011, s014, s015, s021, s022, s025, s026, s029, s037, s038, s039, s041, s044, s045, s047, s049, s051, s052, s053, s062, s068, s073, s079, s081, s084, s094, s097, s098, s099, s106, s109, s121, s123,
- 1 of class selected (load_per_current_home), such as on s196: 57P03: no node is readable, so no current copy of the fragments of readings on s000, s001, s002, s003, s004, s005, s006, s007, s008, s009, s010, s011, s012, s013, s014, s015, s016, s017, s018, s019, s020, s021, s022, s023, s024, s025, s026, s027, s028, s029, s030, s031, s032, s033, s034, s035, s036,
- 41 of class recent (faults_per_cause, load_of_unlisted_meters, top_meters, load_against_previous_day, most_loaded_feeders), such as on s339: 57P03: no current copy of the fragments of "feeders", "meters", "readings" on s002, s004, s005, s006, s008, s010, s011, s014, s015, s021, s022, s025, s026, s029, s037, s038, s039, s041, s044, s045, s047, s049, s051, s052, s053, s062, s068, s073, s079, s081, s084, s085, s094, s095, s097, s098, s099, 
- 13 of class marginal (poles_after_supply_failure, supply_under_live_evidence, storm_from_outages, supply_after_inspection, prior_of_poles), such as on s066: 57P03: no current copy of the fragments of "failure_model" on s002, s004, s005, s006, s008, s010, s011, s014, s015, s021, s022, s025, s026, s029, s037, s038, s039, s041, s044, s045, s047, s049, s051, s052, s053, s062, s068, s073, s079, s081, s084, s094, s095, s097, s098, s099, s106, s109, s121, s123
- 14 of class history (faulted_sections_per_cause, worst_sections, load_profile_of_tariff, voltage_histogram, yearly_load_per_region), such as on s339: 57P03: no current copy of the fragments of "faults" on s002, s004, s005, s006, s008, s010, s011, s014, s015, s021, s022, s025, s026, s029, s037, s038, s039, s041, s044, s045, s047, s049, s051, s052, s053, s062, s068, s073, s079, s081, s084, s085, s094, s095, s097, s098, s099, s106, s109, s118, s121,
- 1 of class series (median_load_per_meter), such as on s066: 57014: canceling statement due to statement timeout

The previous run's unexplained home, s465, was a sealed neighbour of the node that stayed off. Its handover waits 25 s for that node's read lease.

## Writes to several homes

| Statement on 640 nodes | Seconds | Previous run |
| --- | --- | --- |
| Erasure on 3 and on 20 homes | 0.83, 0.82 | 1.01, 1.08 |
| `CREATE TABLE AS`, 35 million rows | 5.0 | 6.6 |
| A rollup, against 2.9 s on the slowest home (target 1.5 times) | **4.7** | 5.8 |
| `UPDATE` on all homes; `TRUNCATE` | 4.4; 1.0 | 5.1; 1.6 |

The larger backup and the exports did not run: I had not given the driver its `--binary`. Nor did 6,000 distinct queries a minute.

## Fault scenarios

[The manual](../../docs/performance.md#under-faults) has the figures: commit `041697e5`, seeds 47210 and 47211. They precede the change of the node on which long gathers meet, which was made for the timeouts in that table. The run with a satellite bridge failed before its load, on
[a fault of `ANALYZE`](../design/delegation.md#the-fault-scenarios). Its row is from `9d23c477`, with the fix. The slowest of four gathers under crashes took 69 s on one mesh. A write without queries took 25 ms (target 17), and a link byte count of 12.0 and 19.2 for each answered byte under flaps (target 15).

On `7482d33e`, 20,159 of 20,160 fresh simulation seeds and all 1,920 of eight further schedules passed. Seed 760002755 lost an acknowledged write without a warning. A sealed home had replaced its absent candidates, and its device was then rolled back
by one entry. The check of its log allows one missing entry if the list of candidates has changed, and took the handover's list for that entry. My first fix guarded the replacement, which had been right. The seed is now a test. With the fix, 300 fresh seeds of each of five schedules with outages and recoveries passed.

The reference mix, which [did not start on 8 cores](baseline.md) of one machine, became ready on 8 cores of another after 37 s, in one run of `7482d33e`. I did not find the cause.

## What stands in the way

| Target | Measurement |
| --- | --- |
| Recent windows, p50 0.2 s | Nodes compute for about 1% of the time. A query without a join takes 0.19 s against a round trip of 0.12 s, and an open window adds 0.08 s for its fences and the search for new keys |
| History aggregates and queries by key | The largest or slowest node's core: 0.4 to 1.8 s of CPU time by key. Equal parts on three copies [would cut its rows by only a tenth](../design/per-key-cliffs.md) |
| Peak and screens | The same cores, queued. The slowest query at peak took 6.3 s of CPU time for 26 million rows on a starved machine, against 1.8 s on the busiest node of its first run |
| Writes under open windows | A fence lasts for the round trip to the farthest node, 0.7 s on the damaged mesh. [Delayed pins](../design/open-windows.md) halve that, and cost queries 9 to 15% |
| Queries by key in the storm | They take 3.6 s on the damaged mesh and 16 s under further faults. In earlier traces, each node fault cost 0.3 to 1.3 s of probes, and the last stages waited for the cores of a few large or slow nodes. [Delegation](../design/delegation.md#what-stands-in-the-way) moves only a part of that work |
| Writes in the storm | Stalls of 3 to 6 s follow the failure or return of a node. Their cause is unknown |
