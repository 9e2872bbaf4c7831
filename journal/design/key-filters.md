# Filters, aggregates and locality as choices of one search

## Problem

With millions of distinct keys, the first release aggregated whole tables before a selective join. Of the
eleven large cases, eight ran out of memory. Reading the plans showed six separate causes:

| Cause | Example |
| --- | --- |
| Eager aggregation was decided by a rule, before any cost | 60 million rows grouped by two nearly unique keys |
| The search kept one size for each set of tables, so a semijoin could only follow the aggregate | TPC-H query 9 |
| Spanning trees counted variables, so eight fault kinds weighed as much as a million spans | A broadcast and a join on the kind alone |
| Join keys and filter columns travelled to a sort or a window that did not read them | Every `ORDER BY` over a join |
| An outer or anti join could not run at its right input's home | A few rows against a large pinned table |
| Only stored keys had locality | Readings joined to transformer readings through a pinned table of meters |

## Options

| Question | Option | Outcome |
| --- | --- | --- |
| Form of a filter | A Bloom filter, as a new operator with its own merge | Not built. By calculation it takes 9.6 bits a key at 1%, and its size must be known in advance. |
| | **A semijoin with a set of hashes** | About 8.6 bits, by the existing gap coding. It needs one scalar function, and inherits merging, packed trees and size checks. |
| Choice of filters | Two full passes before every join | Not built: each pass adds a round trip to queries that take one. |
| | A greedy choice, and then the join search | Not built: a filter's worth depends on the join order. Often the small side moves anyway, and no filter is needed. |
| | **Filtered variants as leaves of the join search** | Needs a beam that ranks by size as well as cost, and estimates that do not apply a filter twice (`reduction.rs`). The same beam then decides eager aggregation. |
| Planning time | Always search widely | Not built: a query near the network's floor has nothing to gain. |
| | **Passes, while they take a fifth of the avoidable time** | The best plan so far also bounds the next pass. |
| Early stopping | Growing batches inside one job | Not built: a loop with exchanges needs a termination round in each iteration. |
| | **One batch for each attempt** | A failure costs a round trip and a new plan, which may choose another join order. |
| Indirect locality | A holder index over a join | Not built: any write to the pinned table would invalidate it. |
| | **A directory that the query computes** | About two round trips more. It also weighs holders by their rows, so one stray row moves only itself. |

## The gain of each technique

`cargo test -p cutwise-engine --test integration join_techniques -- --nocapture`: a ring of six nodes with
links of 2 Mbit/s and 5 ms, in one process and in simulated time, with tables of 20,000 to 72,000 rows. Each query was
written to need its technique, so these are not averages of a mix. Bytes are summed over all links.

| Switch | Query | Bytes, on | Bytes, off | Rounds, on | Rounds, off |
| --- | --- | --: | --: | --: | --: |
| `filter_passes` | A filtered table with a grouped subquery | 2,633 | 264,344 | 7 | 35 |
| `hashed_key_filters` | Two filtered tables, joined on MD5 text | 17,413 | 119,639 | 16 | 26 |
| `early_stopping` | The top five rows of a join | 2,203 | 75,852 | 9 | 25 |
| | `EXISTS` over that join | 1,706 | 10,070 | 9 | 11 |
| `key_directory` | A join through a pinned table | 8,893 | 517,371 | 20 | 25 |
| | Groups by a pinned table's column | 7,789 | 298,655 | 19 | 46 |

On the SimBench grid (25 node processes on one overloaded machine, 16 million readings, one run each), the
three queries with indirect locality went from 6,118, 359 and 202 rounds to 43, 50 and 38. After 21,468 stray readings, four of each
meter, were inserted on another node, two windows and a self-join by meter took 42, 37 and 36 rounds instead of 21, 16
and 16. After their deletion they still took 44, 35 and 34.

The wider search costs planning time: a median of 35 ms for ten tables at `opt-level = 1`, where the first release took
10 ms at `opt-level = 3`. The two were not measured at the same level.

Weighted spanning trees, dropping unused columns and the choice of eager aggregation by cost have no switch, and were not measured apart.

## All changes together

Commit `e572e98`, which also has new operators and exchanges, on an idle 32-core machine. The large cases have 16
nodes and a table of 60 million rows, with each large node bound to one core. Each figure is a first run on a new cluster.
The first release's figures are from an earlier run on an 8-core machine.

| Query | First release | Three runs, in seconds |
| --- | --- | --- |
| A selective dimension | out of memory | 0.41, 0.49, 0.47 |
| The top rows of a join | 63 s | 0.15, 0.16, 0.15, with 7,825 bytes on all links |
| A selective triangle | out of memory | 0.51, 0.63, 0.64 |
| A path with an equal attribute | out of memory | 0.12, 0.14, 0.14 |
| An unfiltered star | out of memory | 0.96, 0.99, 1.27 |

The star misses its target of 1 s in one run. It waits 0.3 s for a dimension of 300,000 rows, and only then uses 0.6 to
0.9 s of CPU time. TPC-H query 9, at scale factor 1 on 640 nodes, went from 55 s to 1.7 s.

## Wrong guesses

| Guess | What happened | Change |
| --- | --- | --- |
| Keys with at most two holders are local, and 100 queries share an index | Keys with one or two rows each have few holders under any placement. On a generated workload, 10 of 47 first runs waited over 15 s for an index, on an overloaded machine that also ran the builds of `ANALYZE`. | Holders are compared with those of a random placement, and only 3 s of a build are shared. |
| Ten queries share any lookup | One plan requested 1.8 million composite keys, and another added a date to a unique key. | Five queries share it, and a unique key is requested alone. Without one, a filling of over 1 s is not shared. |
| A third of the rows pass a bound on a computed value | A gap search gathered 16 million readings, because its result seemed as large. It has 1,973 rows. | A tenth pass, and `lag` has its argument's size. |
| A frequent key stays frequent | After grouping by the key, a join of 24,000 and 67,000 rows was estimated at 12 million. | Aggregation bounds the skew. |
| Keys from different tables are independent | In TPC-H query 9, the part and supplier keys travelled as columns of their own tables, so the join with `partsupp` was estimated 250 times too small. It took four attempts. | Keys are correlated if any one table has columns equal to both. |
| One lookup in four misses | After a key filter, every new literal misses. `load_of_postcode` took 54 rounds instead of 43 on 64 nodes. | Misses grow with the selectivity of the keys. |

## Addressed replies: built, and not kept

A key filter's matches are broadcast, so every node receives the matches of all. In an *addressed reply*, each node sent its distinct keys
with its own index, and the other input returned each match to that node alone, as one more candidate of the search (160 lines).
These are first runs on 640 nodes of ten machines, one run each:

| Seed | Geometric mean of latency over reference time | Median where the reference is under 1 s | Of those, above 1.5 s |
| --- | --- | --- | --- |
| 805377, 41 queries | 1.65 before, 1.61 after | 0.37 s, 0.37 s | 1, 2 |
| 342550, 45 queries | 1.55, 1.57 | 0.41 s, 0.44 s | 3, 4 |

The guess was that broadcasts dominate those joins. In a test with a pinned table, the plan with a key directory already moved as little:
150,884 bytes against 152,689.
