# One search over decomposition, placement and exchanges

## Problem

The best join order depends on where the rows are, and the best exchange on what was summed out
before it. Choosing a decomposition by width first cannot see that: all join trees of an acyclic query
have width 1.

## Decision

Dynamic programming over sets of atoms. A set's semiring value depends only on the set, so eager
aggregation adds no dimension to the search; the placement is the only one. The decomposition in
`EXPLAIN` is read from the joins that won.

Exhaustive search, with no beam and no rules of thumb, stays behind `exhaustive_search`. On 1,000 joins
of 2 to 5 tables the default is within 1.2x of its predicted cost in 967, and 1.69x at worst. 100 cases
of 6 tables did not finish in several minutes, so the heuristic for larger blocks is not compared.

## The gain of each technique

`cutwise-experiments ablation 1 160`: a 160-node mesh of 2 Mbit/s, 5 ms links, in one process and in
virtual time, so the busy machine does not affect it and CPU time is not counted. One seed. The default
and each variant are second runs of the same query; the first run also gathers statistics and builds
indexes or slices. Each query was written to need its technique, so these are not averages of a mix.

| Query | Configuration | Seconds | Bytes on the busiest link | Slowdown |
| --- | --- | --- | --- | --- |
| Path of three fragmented tables | default | 0.214 | 1158 | |
| | first run | 1.479 | 28407 | 6.9x |
| | without `holder_index` | 0.957 | 146717 | 4.5x |
| | without `placement_search` | 1.045 | 197523 | 4.9x |
| Join without key locality | default | 0.257 | 24709 | |
| | first run | 2.160 | 119685 | 8.4x |
| | without `holder_index` | 0.694 | 154259 | 2.7x |
| | without `placement_search` | 0.863 | 209273 | 3.4x |
| 5,000 groups, each on most nodes | default | 0.263 | 4432 | |
| | first run | 0.566 | 5166 | 2.2x |
| | without `in_network_merging` | 0.473 | 58779 | 1.8x |
| Fragments with a pinned registry | default | 0.188 | 464 | |
| | first run | 0.713 | 48055 | 3.8x |
| | without `lookup` | 0.402 | 28192 | 2.1x |
| Pinned path with a selective end | default | 0.220 | 893 | |
| | first run | 0.422 | 1962 | 1.9x |
| | without `decomposition_search` | 0.370 | 22326 | 1.7x |
| | without `placement_search` | 1.128 | 220132 | 5.1x |
| Join of two pinned tables | default | 0.351 | 20437 | |
| | first run | 0.350 | 20426 | 1.0x |
| | without `tree_packing` | 0.400 | 55644 | 1.1x |
| Anti join with a larger pinned table | default | 0.252 | 949 | |
| | first run | 0.252 | 1030 | 1.0x |
| | without `semijoin_reduction` | 1.380 | 316946 | 5.5x |
| Repeated keys with a pinned table | default | 0.229 | 8097 | |
| | first run | 0.501 | 8447 | 2.2x |
| | without `eager_aggregation` | 0.186 | 548 | 0.8x |
| Top 10 of Zipf groups | default | 0.649 | 920 | |
| | first run | 2.991 | 185643 | 4.6x |
| | without `threshold_top_k` | 2.149 | 384550 | 3.3x |

- The gains are far below the 100x of a fluid model, because the fragments have only thousands of rows,
  a round trip already costs 0.2 s, and the planner replaces a disabled technique by the next best. The
  bytes show more: 127x for the holder index. The gain grows with the mesh: 3.9x on 64 nodes, 4.5x on
  160 and 8.4x on 640 (0.207 s against 1.741 s).
- The holder index also wins without locality, by 2.7x, because most of those keys have no match and
  never move. Its first run costs about four queries' worth of that gain.
- Eager aggregation lost here, at 0.8x. Without it the planner chose a lookup, whose cached slices
  made the second run faster and the first slower (0.99 s against 0.50 s), and the CPU time of
  enumerating the join is not counted.
  Its gain shows where enumeration is impossible. A test counts a join of 10^15 rows, and on
  modelled tables of 10 billion rows the plan moves under 5 kB on any link where the unfactored plan is
  refused for over 40 GB on a 3-link cut. That second case is planned, not executed.
- Packing gains 1.1x on a 55 kB message, and the full cut on a 3.4 MB one: 2.97x over three links.

## Wrong guesses

| Guess | What happened | Change |
| --- | --- | --- |
| Stripes that share a link can be sent one after another | The later stripe's other links idled. A 3.5 MB transfer on the 640-node mesh took 1.73x its bound where 1.18x was predicted. | Chunks are interleaved. |
| Advertised loads always improve routes | Seconds after a large transfer its own load was still advertised, and the next one took up to 2.46x its bound. | A transfer over 3 s ignores loads. With both changes: 1.23x to 1.24x. The cost to concurrent long transfers is not measured. |
| A widespread key is on every node and on both sides | Eight keys with 15 to 53 holders, among 520, priced a whole exchange as a broadcast, so 47 kB went to one node instead of joining in place. | The index records a widespread key's sides, and the statistic counts its holders. |
| A composite key that is nearly unique is local | TPC-H Q20 took 43 s on its first run and 1.3 s on its second, whose plan uses no index. We attribute that to a useless index build. | A composite key counts as local only if a column does. Not timed again. |
| 100 queries share the filling of lookup slices | On 640 machines one query took 27 s to fill slices of a table of which it needed 1.5%, and one with filtered keys missed on every new literal. | Ten queries share it, and it covers the keys' whole domain. Checked on a golden plan only. |
| Exact floating-point products always distribute | `inf * (2 - 1)` is infinite, but `inf * 2 - inf` is NaN. Grouping by sign would repair it and slow every scan. | A non-finite operand restarts the query unfactored. |

## The share of the time for searching

On 640 nodes, joins of five to nine tables took 20 to 300 ms to plan, of first runs that took 0.5 to 2 s. The profile is flat, with
27% in the allocator. A log of each pass over three generated seeds showed that a wider pass which gained anything mostly took under
60 ms, and that those of 90 to 500 ms gained at most 0.03 s of cost. The search now gets an eighth of the plan's time above one round
trip instead of a fifth. It also builds each exchange of an input once for all joins of that input, and counts the way back to
the coordinator when it compares a sub-plan with the best plan. Those two changes were not timed alone.
