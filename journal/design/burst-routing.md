# Routing a burst without a scheduler

## Problem

Thirty coordinators that plan in the same instant see the same idle mesh. Link loads are flooded too
late to separate them, so each route must be good without knowledge of the others.

## Method

`cargo test -p cutwise-topology burst -- --nocapture` routes 30 demands of 500 kB on 640 nodes with
links of 2 Mbit/s and 5 ms, for seeds 1, 2 and 3. This is the fluid model, not a running cluster.
Each cell is the busiest link's bytes over a lower bound on the fractional optimum. The bound is a
cut in the first two rows, and a dual solution of the multicommodity flow in the last two, where it
may be loose.

| Burst | Shortest-path trees | Packed | Packed, random detours | Packed, half capacity first (chosen) | Chosen, and each sees the earlier loads |
| --- | --- | --- | --- | --- | --- |
| Grid-wide merges, bridges left out | 2.00, 2.00, 1.93 | 1.00, 1.00, 1.00 | as packed | as packed | 1.00, 1.00, 1.00 |
| Transfers over a 3-link cut | 1.30, 1.10, 1.70 | 1.04, 1.04, 1.25 | 1.10, 1.03, 1.21 | 1.09, 1.06, 1.12 | 1.00, 1.00, 1.00 |
| Transfers to four nodes | 2.46, 3.71, 1.27 | 1.36, 1.65, 1.00 | 1.37, 1.47, 1.00 | 1.27, 1.26, 1.00 | 1.06, 1.14, 1.00 |
| Transfers between random pairs | 2.97, 6.42, 5.57 | 2.33, 3.81, 4.00 | 2.84, 4.92, 3.36 | 2.25, 3.00, 3.73 | 1.64, 2.14, 2.18 |

The grid-wide merges finish in 30.2 s instead of 58 to 60 s, and the transfers to four nodes in 7.4,
7.0 and 11.2 s instead of 14.1, 20.1 and 14.1 s.

## Options

- **Packed.** Each demand minimizes its own time plus its busiest link's time. For grid-wide merges
  this is already optimal: no link direction carries more than half of any query. It failed the
  limit of 1.25 on the 3-link cut, by a small margin. A sender with two links needs only two paths,
  and most senders chose the same two links of the cut.
- **Random detours.** A seeded random cost on each link, up to a tenth of the transfer's duration.
  We expected this to separate the coordinators. The noise averages out along a path, and the longer
  paths collide more often: it was better in four cases and worse in four. It was not kept.
- **Half capacity first.** In a long transfer, the second half of each link's capacity costs 20 times
  the first, so the flow spreads over twice as many paths wherever no cut forces it together. The
  spread route is taken only if it keeps the rate and adds at most 8% to the time. A lone transfer
  of 1 MB takes 1.43 s instead of 1.40 s, on six paths instead of three.

## What remains

Transfers between random pairs stay at 2.3 to 3.7 times the bound. No cut is shared there, so the
busiest link is a chance collision of three or four half-messages, and even routing one at a time
with exact loads only reaches 1.6 to 2.2. Closing this needs stripes that move between trees while
the transfer runs.

## On real processes

`benchmarks/packing.py` runs 30 grid-wide merges of 150 kB on 32 node processes. Packed trees finish
in 10.6 s with the busiest link at 1.15 times the optimum, and shortest-path trees in 19.1 s at 2.13.

The first four runs finished none of the 30 queries, two of them within 90 s. Routing was not the
cause. The shared machine was overloaded: at a load average of 380, one node's event loop ran for
0.3 s and waited 25 s for a core. Pins outlasted their leases 206 times in 20 s, and each retry
discarded its finished work. The figures above come after a change to the retries, and at a load
average near 26, so they do not show which of the two helped.
