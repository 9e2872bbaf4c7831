# The main job on 35 billion rows

## Questions for a run on 80 machines

One machine holds either 640 small nodes or about 24 of full size, so it cannot show both the depth of the mesh and the largest fragment.

1. Does every shape of scenario 1 answer exactly and without a refusal on 640 one-core nodes, marginals included?
2. Which phase sets each class's time, and how far is it from the limit?
3. Do the bypasses and the measured delays of links hold with 1,100 real links, a third of them slow or lossy?

## Set-up

A driver and 80 virtual machines of 8 AMD EPYC cores, with eight nodes each, bound to one core apiece. Links are shaped to 2 Mbit/s and 5 ms, and the network between the machines adds 1 to 2 ms a
round trip. The machines' speeds differ. Seeding and the oracle took at most 239 s on a machine. Writes ran throughout, and every answer was checked. Each figure is one run.

| Run | Code | Seed | Has |
| --- | --- | --- | --- |
| A | About `8443f4d5`, without the later changes to operators | 7341 | Replica warming, and no summaries by key and category |
| B | `71ef2f59` | 52817, drawn after the last change | 34 billion rows, and a model of 80 million variables |

The runs differ in seed and machines, so their differences suggest a change's gain and do not isolate it. Run A lacks one shape, whose oracle filled the driver's disk: DuckDB joined two partial tables on their cause alone.

## Where the time goes (run B, first runs)

Times are seconds. A query's limit is the round trip to the farthest required node, plus the larger of its largest fragment at the roofline and its bytes over the narrowest cut. Triples are the times until
half, 90% and all of the nodes had finished a phase; "never" means that a node had not finished when the trace was gathered. Shares are of all nodes' time until 90% had computed. Sending is computed from bytes and the link's rate; the others are measured.
No answer was wrong or refused.

| Query | Took | Limit | Attempts | Arrived | Pinned | Computed | Finished | Computing | Sending | Disk | Waiting for | Why the last was last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `load_per_region` | 0.25 | 0.11 | 1 | 0.07, 0.09, 0.12 | 0.07, 0.09, 0.12 | 0.10, 0.13, 0.25 | 0.31, 0.35, 0.43 | 1% | 2% | 0% | peer 50%, job 46% | s178, 50.4 ms beyond the latency between it and s456 |
| `three_linked_faults` | 0.48 | 0.11 | 1 | 0.12, 0.14, 0.17 | 0.12, 0.14, 0.17 | 0.17, 0.20, 0.40 | 0.40, 0.44, 0.51 | 1% | 2% | 0% | peer 56%, job 40% | s533, 499.2 ms, mostly disk |
| `linked_fault_pairs_per_cause` | 0.30 | 0.11 | 1 | 0.07, 0.09, 0.11 | 0.07, 0.09, 0.11 | 0.10, 0.13, 0.18 | 0.31, 0.35, 0.42 | 1% | 3% | 0% | job 50%, peer 46% | s248, 82.2 ms beyond the latency between it and s087 |
| `latest_faults` | 0.33 | 0.14 | 1 | 0.09, 0.11, 0.15 | 0.09, 0.11, 0.15 | 0.16, 0.18, 0.21 | 0.34, 0.39, 0.48 | 0% | 3% | 0% | peer 54%, job 43% | s604, 27.5 ms beyond the latency between it and s547 |
| `readings_of_meter` | 0.23 | 0.13 | 1 | 0.08, 0.10, 0.13 | 0.08, 0.10, 0.13 | 0.08, 0.10, 0.13 | 0.10, 0.14, 0.23 | 0% | 1% | 0% | job 73%, peer 25% | s481, 21.3 ms beyond the latency between it and s184 |
| `voltage_sags_per_substation` | 0.55 | 0.11 | 1 | 0.09, 0.12, 0.16 | 0.09, 0.12, 0.16 | 0.17, 0.20, 0.33 | 0.56, 0.60, 0.68 | 1% | 2% | 0% | peer 59%, job 37% | s564, 16.4 ms beyond the latency between it and s006 |
| `faults_per_cause` | 0.23 | 0.11 | 1 | 0.07, 0.09, 0.13 | 0.07, 0.09, 0.13 | 0.07, 0.09, 0.13 | 0.09, 0.13, 0.22 | 1% | 1% | 0% | job 70%, peer 28% | s330, 21.5 ms beyond the latency between it and s075 |
| `most_loaded_feeders` | 0.45 | 0.11 | 1 | 0.07, 0.09, 0.12 | 0.07, 0.09, 0.12 | 0.13, 0.16, 0.21 | 0.52, 0.55, 0.61 | 2% | 2% | 0% | peer 58%, job 36% | s282, 68.6 ms beyond the latency between it and s221 |
| `top_meters` | 0.50 | 0.14 | 1 | 0.07, 0.09, 0.15 | 0.07, 0.09, 0.15 | 0.12, 0.17, 0.19 | 0.50, 0.53, 0.61 | 1% | 2% | 0% | peer 57%, job 40% | s552, 22.7 ms beyond the latency between it and s299 |
| `silent_meters_per_tariff` | 0.49 | 0.14 | 1 | 0.07, 0.10, 0.12 | 0.07, 0.10, 0.12 | 0.13, 0.15, 0.16 | 0.50, 0.54, 0.62 | 1% | 2% | 0% | peer 49%, job 47% | s566, 61.4 ms beyond the latency between it and s057 |
| `hourly_load_of_region` | 0.30 | 0.13 | 1 | 0.08, 0.10, 0.13 | 0.08, 0.10, 0.13 | 0.15, 0.18, 0.20 | 0.33, 0.36, 0.43 | 1% | 3% | 0% | peer 59%, job 37% | s185, 42.7 ms beyond the latency between it and s221 |
| `busiest_switches` | 0.30 | 0.12 | 1 | 0.06, 0.08, 0.10 | 0.06, 0.08, 0.10 | 0.11, 0.13, 0.19 | 0.30, 0.33, 0.39 | 1% | 3% | 0% | peer 52%, job 44% | s553, 53.0 ms beyond the latency between it and s129 |
| `open_switches_per_kind` | 0.26 | 0.12 | 1 | 0.06, 0.08, 0.12 | 0.06, 0.08, 0.12 | 0.11, 0.14, 0.17 | 0.28, 0.32, 0.38 | 1% | 3% | 0% | peer 56%, job 40% | s470, 14.2 ms beyond the latency between it and s129 |
| `suspect_meter_count` | 0.23 | 0.11 | 1 | 0.06, 0.08, 0.10 | 0.06, 0.08, 0.10 | 0.07, 0.11, 0.15 | 0.29, 0.34, 0.43 | 1% | 3% | 0% | job 52%, peer 44% | s160, 16.9 ms beyond the latency between it and s136 |
| `revenue_per_customer_class` | 0.31 | 0.14 | 1 | 0.07, 0.10, 0.15 | 0.07, 0.10, 0.15 | 0.14, 0.16, 0.18 | 0.31, 0.34, 0.44 | 2% | 2% | 0% | peer 50%, job 45% | s336, 13.9 ms beyond the latency between it and s579 |
| `daily_load_of_customer` | 0.28 | 0.11 | 1 | 0.07, 0.10, 0.13 | 0.07, 0.10, 0.13 | 0.16, 0.18, 0.20 | 0.17, 0.21, 0.27 | 1% | 1% | 0% | peer 58%, job 39% | s211, 21.1 ms beyond the latency between it and s587 |
| `load_of_postcode` | 0.29 | 0.13 | 1 | 0.07, 0.09, 0.13 | 0.07, 0.09, 0.13 | 0.15, 0.18, 0.22 | 0.17, 0.21, 0.29 | 1% | 4% | 0% | peer 56%, job 40% | s546, 15.8 ms beyond the latency between it and s047 |
| `orders_on_faulted_sections` | 0.28 | 0.11 | 1 | 0.06, 0.08, 0.13 | 0.06, 0.08, 0.13 | 0.07, 0.09, 0.21 | 0.10, 0.17, 0.28 | 1% | 2% | 0% | job 63%, peer 34% | s548, 14.9 ms beyond the latency between it and s226 |
| `faults_of_nearby_nodes` | 0.02 | 0.01 | 1 | 0.01, 0.01, 0.01 | 0.01, 0.01, 0.01 | 0.01, 0.01, 0.01 | 0.01, 0.01, 0.01 | 7% | 5% | 0% | job 58%, peer 29% | s592, 2.1 ms beyond the latency between it and s265 |
| `load_against_previous_day` | 0.28 | 0.11 | 1 | 0.06, 0.08, 0.10 | 0.06, 0.08, 0.10 | 0.12, 0.15, 0.27 | 0.29, 0.34, 0.40 | 2% | 3% | 0% | peer 57%, job 38% | s209, 34.8 ms beyond the latency between it and s597 |
| `load_of_unlisted_meters` | 0.33 | 0.13 | 1 | 0.06, 0.09, 0.11 | 0.06, 0.09, 0.11 | 0.12, 0.15, 0.23 | 0.33, 0.36, 0.43 | 1% | 2% | 0% | peer 55%, job 41% | s075, 111.1 ms beyond the latency between it and s439 |
| `fault_free_length_per_region` | 0.24 | 0.11 | 1 | 0.06, 0.08, 0.10 | 0.06, 0.08, 0.10 | 0.11, 0.13, 0.23 | 0.29, 0.33, 0.40 | 1% | 3% | 0% | peer 54%, job 42% | s425, 24.2 ms beyond the latency between it and s245 |
| `unpaid_invoices_per_day` | 0.16 | 0.09 | 1 | 0.04, 0.07, 0.08 | 0.08, 0.08, 0.08 | 0.11, 0.15, 0.15 | 0.11, 0.15, 0.15 | 0% | 2% | 0% | peer 71%, job 28% | s075, 17.4 ms beyond the latency between it and s439 |
| `failure_in_storm` | 1.05 | 0.11 | 1 | 0.06, 0.08, 0.12 | 0.06, 0.08, 0.12 | 0.10, 0.20, 1.05 | 1.21, never, never | 1% | 3% | 0% | peer 67%, job 28% | s440, 153.1 ms beyond the latency between it and s468 |
| `poles_after_supply_failure` | 0.36 | 0.11 | 1 | 0.06, 0.08, 0.10 | 0.06, 0.08, 0.10 | 0.06, 0.08, 0.23 | 0.43, 0.47, 0.52 | 0% | 2% | 0% | job 67%, peer 30% | s226, 27.9 ms beyond the latency between it and s518 |
| `storm_from_outages` | 0.37 | 0.11 | 1 | 0.06, 0.08, 0.10 | 0.06, 0.08, 0.10 | 0.06, 0.08, 0.23 | 0.43, 0.47, 0.53 | 0% | 2% | 0% | job 69%, peer 29% | s280, 25.8 ms beyond the latency between it and s548 |
| `supply_under_live_evidence` | 0.42 | 0.13 | 1 | 0.07, 0.09, 0.12 | 0.07, 0.09, 0.12 | 0.15, 0.17, 0.42 | 0.50, 0.53, 0.60 | 0% | 2% | 0% | peer 58%, job 40% | s284, 22.6 ms beyond the latency between it and s613 |
| `prior_of_poles` | 0.42 | 0.12 | 1 | 0.07, 0.09, 0.12 | 0.07, 0.09, 0.12 | 0.07, 0.09, 0.36 | 0.43, 0.47, 0.53 | 0% | 2% | 0% | job 72%, peer 26% | s142, 12.8 ms beyond the latency between it and s043 |
| `yearly_load_per_region` | 1.53 | 0.21 | 1 | 0.09, 0.12, 0.18 | 0.09, 0.12, 0.18 | 0.19, 0.79, 1.52 | 0.43, 1.12, 1.52 | 15% | 1% | 0% | peer 72%, job 10% | s574, 1331.5 ms, mostly computing: 1068.8 ms of CPU time and 57471483 stored rows, against medians of 14.9 ms and 10904550 |
| `monthly_revenue_per_class` | 0.37 | 0.18 | 1 | 0.07, 0.09, 0.13 | 0.07, 0.09, 0.13 | 0.17, 0.24, 0.36 | 0.36, 0.41, 0.47 | 9% | 2% | 0% | peer 62%, job 25%, core 2% | s221, 143.4 ms, mostly computing: 83.4 ms of CPU time and 46598270 stored rows, against medians of 13.0 ms and 10904544 |
| `load_profile_of_tariff` | 3.29 | 0.19 | 1 | 0.09, 0.12, 0.21 | 0.09, 0.12, 0.21 | 0.32, 1.33, 3.26 | 0.73, 2.55, 3.29 | 27% | 0% | 0% | peer 65%, job 6%, core 3% | s396, 3211.6 ms, mostly computing: 2966.7 ms of CPU time and 58072316 stored rows, against medians of 168.4 ms and 10904544 |
| `voltage_statistics_per_region` | 1.90 | 0.32 | 1 | 0.08, 0.13, 0.20 | 0.08, 0.13, 0.20 | 0.31, 0.94, 1.90 | 0.63, 1.37, 1.90 | 28% | 1% | 0% | peer 60%, job 8%, core 3% | s518, 1637.4 ms, mostly computing: 1408.5 ms of CPU time and 59089390 stored rows, against medians of 196.6 ms and 10904550 |
| `data_quality_per_substation` | 0.98 | 0.21 | 1 | 0.08, 0.12, 0.17 | 0.08, 0.12, 0.17 | 0.27, 0.56, 0.97 | 0.48, 0.73, 0.97 | 26% | 1% | 0% | peer 56%, job 14%, core 3% | s221, 646.0 ms, mostly computing: 477.8 ms of CPU time and 46598296 stored rows, against medians of 97.2 ms and 10904580 |
| `largest_consumers` | 0.93 | 0.20 | 1 | 0.09, 0.12, 0.21 | 0.09, 0.12, 0.21 | 0.40, 0.61, 0.93 | 0.47, 0.74, 0.93 | 15% | 1% | 0% | peer 68%, job 14% | s510, 634.3 ms, mostly computing: 423.8 ms of CPU time and 44840822 stored rows, against medians of 15.4 ms and 10904574 |
| `system_peak_hours` | 1.67 | 0.18 | 1 | 0.08, 0.11, 0.21 | 0.08, 0.11, 0.21 | 0.56, 1.08, 1.66 | 0.56, 1.08, 1.66 | 23% | 10% | 0% | peer 58%, job 7%, core 3% | s370, 1251.8 ms, mostly computing: 701.6 ms of CPU time and 57239842 stored rows, against medians of 173.4 ms and 10903319 |
| `voltage_histogram` | 1.11 | 0.21 | 1 | 0.08, 0.12, 0.25 | 0.08, 0.12, 0.25 | 0.23, 0.55, 1.06 | 0.41, 0.79, 1.10 | 29% | 0% | 0% | peer 51%, job 15%, core 4% | s221, 900.3 ms, mostly computing: 517.6 ms of CPU time and 46592974 stored rows, against medians of 115.2 ms and 10903319 |
| `monthly_history_of_meter` | 0.23 | 0.11 | 1 | 0.07, 0.09, 0.13 | 0.07, 0.09, 0.13 | 0.07, 0.09, 0.14 | 0.09, 0.14, 0.21 | 2% | 1% | 0% | job 69%, peer 28% | s042, 22.6 ms beyond the latency between it and s260 |
| `monthly_faults_per_cause` | 0.30 | 0.21 | 1 | 0.08, 0.11, 0.15 | 0.08, 0.11, 0.15 | 0.10, 0.16, 0.30 | 0.11, 0.17, 0.30 | 3% | 2% | 0% | job 49%, peer 47% | s548, 17.9 ms beyond the latency between it and s226 |
| `worst_sections` | 1.15 | 0.18 | 1 | 0.07, 0.10, 0.15 | 0.07, 0.10, 0.15 | 0.41, 0.79, 1.08 | 0.61, 0.91, 1.13 | 16% | 1% | 0% | peer 74%, job 9% | s574, 971.1 ms, mostly computing: 822.3 ms of CPU time and 56884653 stored rows, against medians of 9.5 ms and 10989361 |
| `interruptions_by_region_and_severity` | 1.06 | 0.18 | 1 | 0.07, 0.09, 0.15 | 0.07, 0.09, 0.15 | 0.17, 0.55, 1.04 | 0.42, 0.79, 1.04 | 19% | 1% | 0% | peer 67%, job 11%, core 2% | s006, 828.3 ms, mostly computing: 676.0 ms of CPU time and 59897829 stored rows, against medians of 14.6 ms and 10989367 |
| `faulted_sections_per_cause` | 0.58 | 0.18 | 1 | 0.06, 0.09, 0.14 | 0.06, 0.09, 0.14 | 0.25, 0.37, 0.50 | 0.40, 0.48, 0.58 | 20% | 1% | 0% | peer 60%, job 16%, core 3% | s611, 403.0 ms, mostly computing: 202.6 ms of CPU time and 40173275 stored rows, against medians of 46.9 ms and 10989115 |
| `switch_operations_by_weekday` | 1.23 | 0.18 | 1 | 0.07, 0.09, 0.17 | 0.07, 0.09, 0.18 | 0.23, 0.64, 1.22 | 0.46, 0.92, 1.22 | 28% | 1% | 1% | peer 57%, job 10%, core 4% | s184, 1054.7 ms, mostly computing: 619.3 ms of CPU time and 44666025 stored rows, against medians of 126.9 ms and 10970849 |
| `reading_gaps` | 8.22 | 0.22 | 1 | 0.07, 0.09, 0.15 | 0.07, 0.09, 0.15 | 6.53, 7.19, 8.19 | 6.83, 7.50, 8.21 | 6% | 7% | 0% | peer 86% | s601, 3698.3 ms beyond the latency between it and s007 |
| `duplicate_readings` | 14.01 | 0.20 | 1 | 0.07, 0.09, 0.18 | 0.07, 0.09, 0.18 | 7.07, 8.06, 13.96 | 7.52, 8.59, 14.01 | 9% | 7% | 0% | peer 83% | s352, 8249.5 ms, mostly computing: 7974.3 ms of CPU time and 50292397 stored rows, against medians of 723.1 ms and 10903349 |
| `median_load_per_meter` | 10.38 | 0.44 | 1 | 0.08, 0.11, 0.15 | 0.08, 0.11, 0.15 | 7.72, 9.05, 10.27 | 8.31, 10.23, 10.37 | 7% | 6% | 0% | peer 85% | s007, 3404.9 ms beyond the latency between it and s004 |
| `low_voltage_percentile_per_feeder` | 6.70 | 0.41 | 2 | 2.25, 2.27, 2.29 | 2.25, 2.27, 2.30 | 4.46, 5.50, 6.63 | 4.93, 5.99, 6.69 | 24% | 1% | 0% | peer 72% | s006, 3187.9 ms, mostly computing: 3040.5 ms of CPU time and 59846724 stored rows, against medians of 542.6 ms and 10904664 |
| `repeated_faults` | 1.46 | 0.22 | 1 | 0.08, 0.11, 0.19 | 0.08, 0.11, 0.19 | 0.75, 1.13, 1.38 | 0.87, 1.33, 1.45 | 24% | 1% | 0% | peer 67%, job 6%, core 2% | s051, 1213.3 ms, mostly computing: 778.1 ms of CPU time and 40707738 stored rows, against medians of 171.1 ms and 10989115 |
| `switch_state_at_fault` | 15.09 | 0.37 | 2 | 0.57, 0.60, 0.63 | 0.57, 0.60, 0.64 | 12.47, 13.49, 15.00 | 12.99, 14.14, 15.08 | 6% | 22% | 0% | peer 70% | s007, 4009.7 ms beyond the latency between it and s004 |
| `trips_after_faults` | 3.02 | 0.34 | 1 | 0.09, 0.11, 0.16 | 0.09, 0.11, 0.16 | 0.66, 1.76, 2.95 | 1.02, 2.42, 3.02 | 25% | 4% | 0% | peer 66%, job 3% | s416, 2679.1 ms, mostly computing: 2109.7 ms of CPU time and 101398099 stored rows, against medians of 212.3 ms and 21936522 |
| `mean_daily_peak_per_tariff` | 2.53 | 0.21 | 1 | 0.07, 0.09, 0.13 | 0.07, 0.09, 0.13 | 0.86, 1.41, 2.45 | 1.06, 2.00, 2.53 | 26% | 1% | 0% | peer 66%, job 4%, core 3% | s030, 2316.2 ms, mostly computing: 2167.7 ms of CPU time and 58698741 stored rows, against medians of 251.2 ms and 10904694 |
| `voltage_load_correlation` | 3.25 | 0.65 | 1 | 0.07, 0.09, 0.17 | 0.07, 0.09, 0.17 | 1.26, 1.95, 3.18 | 1.55, 2.22, 3.25 | 26% | 0% | 0% | peer 68%, job 3%, core 2% | s221, 3044.7 ms, mostly computing: 1861.5 ms of CPU time and 46593094 stored rows, against medians of 317.6 ms and 10903439 |
| `jumps_against_previous_week` | 22.24 | 0.23 | 1 | 0.07, 0.09, 0.13 | 0.07, 0.09, 0.13 | 4.36, 7.35, 22.17 | 5.68, 8.45, 22.23 | 17% | 11% | 0% | peer 71% | s006, 16645.7 ms, mostly computing: 15995.7 ms of CPU time and 59839913 stored rows, against medians of 906.9 ms and 10903439 |
| `spikes_above_moving_sum` | 12.17 | 0.24 | 1 | 0.08, 0.11, 0.13 | 0.08, 0.11, 0.13 | 7.34, 8.62, 12.12 | 7.87, 9.53, 12.17 | 8% | 8% | 0% | peer 82% | s574, 5229.0 ms, mostly computing: 5109.3 ms of CPU time and 57464973 stored rows, against medians of 458.4 ms and 10903469 |
| `longest_open_switches` | 9.49 | 0.24 | 1 | 0.08, 0.10, 0.12 | 0.08, 0.10, 0.12 | 5.55, 6.64, 9.41 | 5.94, 7.29, 9.49 | 7% | 14% | 0% | peer 77% | s502, 6290.8 ms beyond the latency between it and s517 |
| `feeder_peaks_of_region` | 11.42 | 1.28 | 3 | 7.37, 7.40, 7.43 | 7.37, 7.40, 7.43 | 10.09, 10.83, 11.33 | 10.85, 10.90, 11.41 | 13% | 1% | 0% | peer 83% | s396, 2373.5 ms, mostly computing: 2261.9 ms of CPU time and 58072529 stored rows, against medians of 277.1 ms and 10904760 |
| `monthly_total_per_meter` | 9.59 | 6.36 | 1 | 0.08, 0.12, 0.57 | 0.08, 0.13, 0.57 | 0.10, 0.17, 9.22 | 0.36, 1.14, 9.22 | 2% | 36% | 0% | job 47%, peer 14% | s518, 7894.0 ms beyond the latency between it and s226 |
| `billing_reconciliation` | 12.42 | 2.58 | 1 | 0.10, 0.13, 0.17 | 0.10, 0.13, 0.17 | 0.13, 0.18, 12.31 | 0.19, 12.23, 12.42 | 2% | 3% | 0% | job 51%, peer 43% | s628, 6475.3 ms beyond the latency between it and s621 |
| `load_per_meter_model` | 17.45 | 3.09 | 1 | 0.07, 0.11, 0.20 | 0.07, 0.11, 0.20 | 0.09, 0.14, 17.43 | 0.15, 13.21, 17.44 | 2% | 3% | 0% | job 51%, peer 43% | s628, 16946.4 ms beyond the latency between it and s621 |
| `debt_per_region` | 13.57 | 5.03 | 1 | 0.10, 0.12, 0.18 | 0.10, 0.12, 0.18 | 0.13, 0.19, 13.55 | 0.73, 11.65, 13.56 | 1% | 3% | 0% | peer 55%, job 40% | s628, 7615.1 ms beyond the latency between it and s621 |
| `repair_cost_per_fault` | 2.10 | 1.26 | 1 | 0.10, 0.12, 0.15 | 0.10, 0.12, 0.15 | 0.53, 0.72, 2.04 | 0.61, 0.87, 2.10 | 11% | 4% | 0% | peer 73%, job 10% | s491, 599.7 ms beyond the latency between it and s072 |
| `export_of_feeder` | 2.90 | 1.37 | 2 | 0.43, 0.45, 0.49 | 0.43, 0.45, 0.49 | 0.50, 0.52, 2.46 | 0.71, 0.76, 2.46 | 0% | 3% | 0% | peer 54%, job 42% | s608, 1552.5 ms beyond the latency between it and s320 |

| Class | Target | Run A: p50, slowest | Run B: p50, slowest | Median limit |
| --- | --- | --- | --- | --- |
| Recent windows | p50 0.2, p99 0.5 | 0.28, 0.49 | 0.29, 0.55 | 0.11 |
| Marginals | p99 0.5 | 0.39, 0.97 | 0.42, 1.05 | 0.11 |
| Mergeable aggregates over the history | p50 0.4, p99 0.8 | 1.17, 2.13 | 1.06, 3.29 | 0.18 |
| Windows, percentiles and self-joins by key | p99 1.5 | 10.8, 27.6 | 8.2, 22.2 | 0.24 |
| Queries that move megabytes, over their limit | 2 | 3.7, 16.9 times | 2.7, 8.9 times | 2.6 |

## What stands in the way, and what to shorten next

1. **Next: the election of a key directory.** Seven of the twelve per-key shapes spend 4.8 to 10.5 s of their critical path on links, with 1.1 to 2.4 MB on the busiest. In `reading_gaps`, every key goes to the centre and
   back, although 98% are private, and half of the nodes compute only after 6.5 s. The holder index already knows the shared keys. On two nodes this cost nothing, so no kernel's benchmark showed it.
2. **The largest node.** It computes for 2 to 16 s in the per-key shapes, against a mean of 0.3 to 1.3 s. That is 35 to 270 ns a row, where the same kernels take 10 to 24 ns on a bare table.
3. **Summaries miss the largest nodes.** In `yearly_load_per_region` the median node takes 15 ms, and the slowest 1,069 ms. A segment has at most a million rows, so we suspect that a large node's
   have too few rows of each meter for a summary. `load_profile_of_tariff` took 3.0 s of CPU time in run B and 0.6 s in run A, which is not explained.
4. **Recent windows wait for links.** A message of under 100 bytes took 7.9 ms a hop in run A, on links of 5 ms, and the five-table sum takes 31 rounds for a bound of 22. We could not separate the machines' network from the receiver's wait for its core.
5. **The first marginal** sends 48 kB of uncached messages over its busiest link. Later ones take 0.34 to 0.53 s.

A wrong guess: that replica warming cost only spare CPU time. In run A a node's process used up to twice its rank's CPU time, on the same core. Without it, the core wait on the critical path is still 0.1 to 1 s.

## Under load

Each scenario ran for 45 s, with a timeout of 25 s (20 s on real links). The calm one ran for 120 s.

| Scenario | Run | Recent: p50, p99 | Misses | Writes: p50, p99 |
| --- | --- | --- | --- | --- |
| 1. Calm, 30 queries a minute | B | 0.29, 0.38 | None of 60 | 0.032, 0.21 |
| 2. Peak | B | 0.43, 0.79 | 19 timeouts of 225: 14 of 16 per-key queries, 4 history, 1 transfer | 0.044, 0.42 |
| 3. Screens | A | 0.92, a miss | 2,748 of 4,500 panels, and 62 of 225 ad-hoc queries, mostly `53000` | 0.12, 2.6 |
| 4. Real links, with only recent and history queries | A | 0.74, 1.17 | None of 225 | 0.26, 0.78 |

At peak, the per-key queries need more CPU time on the largest nodes than those have. Marginals then take 1.1 s in the median. In scenario 3 the driver itself was late by up to 3.3 s.

On real links, the model had UUIDs as names. Its five first marginals were exact, in 0.77 to 1.62 s for a limit of 0.25 s. The driver saw no idle period within 150 s there.

## The storm (run A)

**Over 95% of the answerable queries were refused.** No answer was wrong, and 144 of 141,142 answerable writes in the storm failed, on a home that had restarted while a candidate was off.

From the onset on, four fragments had no readable copy. Each home was off or cut off, together with one of its neighbours. The benchmark counts one reachable copy as enough. The
engine needs both candidates, because a write may be on either. Every grid-wide query therefore got `57P03` after 10 s, and the waiting queries filled the coordinators' slots, so others got `53000`.
The run thus says nothing about bypasses under flaps at this size. Seven seconds after the repairs, every fragment was readable, with no command.

A third record of each write's position would prove that the surviving candidate is current. Its price is that a cut-off part of exactly two nodes could not write. Scenario 6 was not run at this size; on 24 nodes it fails for the same reason.

## Questions for the next runs

1. How much of the gains in summaries, aggregates on codes and per-key plans reaches the 640 nodes? Earlier gains on two nodes did not.
2. Do shared runs and measured admission carry 6,000 panels a minute?
3. Do resumed queries finish in the storm, and does the grid come back from it without an operator?
