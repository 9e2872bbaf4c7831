# Runs on 640 and 1,000 machines

## Problem

One machine cannot hold the reference deployment, and its shared cores hide which node sets the
wait. So the mix ran on one-core virtual machines: 12 as a rehearsal and 640 on `ac4d633`, then 1,000
on `e80722c`. `docs/performance.md` has the set-up and the tables. The two large runs differ in size,
seed and commit, so their differences suggest the gain of a change and do not isolate it.

## What the 640-node run found

| Finding | Change | 640 nodes, before | 1,000 nodes, after |
| --- | --- | --- | --- |
| The first `repair_cost_per_region` was slow, though its filter keeps 1.5% of the work orders | Price a lookup by all the rows that it fetches | 27.4 s | 2.0 s |
| The cost of that change, on the same shape's later queries (median at peak) | | 0.25 s | 0.61 s |
| Failover of the largest fragment missed 5 s | Keep the partials of large replicas warm | 6.98 s | 3.60 s |
| `daily_load_per_substation` moved twice its stated bytes (median at peak) | Keep one-sided widespread keys off the tree | 1.31 s | 0.97 s |

`journal/lookup-failover.md` follows up a query of 7.96 s after the registry's home stopped, and
`journal/byte-dominated-queries.md` the shapes that missed the bound on rounds.

## Mistakes in the measurement

- The `rounds` scenario first ran `EXPLAIN ANALYZE` right after the same query. The repeat found its
  lookup slices in place, so `orders_on_faulted_sections` showed 30 rounds for a 1.4 s query, and we
  blamed the CPU. With new literals the median ratio to the bound was 1.23 instead of 1.18, and the
  maximum 4.30 instead of 3.90. The analysis now runs first.
- The first unaffordable query counted 54 million distinct keys, on the assumption that they must
  all cross the client's link. The planner found a shuffle over 24 nodes that it predicted at 14 s,
  so it refused nothing, and the driver timed out at 15 s. The query now reads all readings.

## Open

- On 1,000 nodes the larger query got no reply within the driver's 10 s, against a target of a refusal
  within 2 s. The cause was not diagnosed.
- Joins on `meter_id` take about 0.4 s longer while writes add meters. That is the largest gap to the
  roofline for the common query.
