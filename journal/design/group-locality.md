# Groups whose key comes from a joined table

## Problem

A query sums readings by feeder and time in one region, and returns each feeder's peak. The feeder comes from a joined table, so the groups have no
stored key for `ToOwner`. On 640 nodes the plan reduced 1.4 million groups to the coordinator where 160,000 had to move, and timed out under load. A
reproduction on 16 nodes, with an area of two nodes behind one link, sent 2,024,175 bytes where the moved groups take about 105,000.

The planner had a suitable exchange, `ToNode`, and did not choose it. It took the selected rows to be spread over all nodes. So the `Reduce` seemed to
have 13 links, and eight circuits on 16 nodes seemed to have half of their rows away from their main node.

## Options

| Option | Assessment |
| --- | --- |
| Keep a column's origin through `ToHolders`, and return partial groups there | Not built. It needs a new exchange and one more column in each group, for keys that are stored in a joined table only. It would save the election's round trips |
| Let the sizing pass return the nodes that a key filter selects | Not built. The filter is often on a pinned table three joins away, so the pass would have to run those joins |
| **Bound the source nodes in the estimates** | Chosen. A value has a mean number of holders, so the remaining values of any column bound the nodes. The bound passes through joins whose keys are local on both sides |

The reproduction now sends 88,510 bytes, and takes 42 rounds instead of 507. `tests/plans/peak_by_feeder_in_one_region.txt` in the planner has the plan for 640 nodes.

## What failed

The search exploits any estimate that depends on the plan. Each of these made it choose a worse plan on the modelled grid:

| First version | What the search chose | Repair |
| --- | --- | --- |
| A column of a pinned table had no holder count | It joined the region last, where no bound arose | A column that a local key determines is at most on that key's nodes |
| Only joins passed the bound on | It filtered by key filters, and moved 20 MB of raw rows that seemed spread over 640 nodes | The rule is in `keep_matches`, which both use |
| The bound also raised the busiest node's CPU time | It aggregated all regions and filtered afterwards. That is as fast on an idle grid, and twelve times the work | The bound prices links only |
| The headers of `ToHolders` were concentrated like its rows | A feeder trace gathered and broadcast its rows in each iteration | Headers are spread over all nodes |

## The estimate that shrank

A local distinct count below one is the share of the nodes that have a value. A product of counts multiplied by that share, although the other count
was a mean over all nodes already. So each aggregate applied it again: 853,000 groups were estimated at 259,000 after three. The product now divides the
other count by the share first, and the join orders that narrow the key give 655,000 to 853,000. Repairing the bounds in `limit_distinct_counts` and in the join was tried
first, and changed little.

Orders that filter the feeders after the groups exist still estimate 10 million, because no statistic says that a substation determines its feeders.

## The size check

The check compared bytes with the estimate, so it never fired when the expected bytes all crossed one link. The coordinator now adds each reporting sender's bytes
along the trees of a `Reduce`, up to the estimate after merging, and compares the busiest link's time with the prediction. The next plan learns how many senders had no row.

This covers what no statistic shows, such as a pinned registry whose selected meters are neighbours. In the test `reduce_whose_bytes_all_cross_one_link_is_replaced` the query takes
224 ms in two attempts, against 1,377 ms in one. Wrong guess: that the existing ratio of expected to tolerated bytes gives the predicted time. For a route of one tree it
assumes a single link, five times the time by which the plan was chosen. Exchanges that route their messages singly are still checked by bytes only.

## Other queries

Two generated workloads of 60 shapes on 32 nodes (seeds 310010 and 770103, `--rows 600000`) took 0.97 and 0.99 times the rounds of `c8142634`, as a geometric mean
of one run each. Five queries took under 0.8 times, and two took 1.4 and 1.5 times with unchanged exchanges. No answer was wrong or refused.

## On 640 machines

The first full-size run with the bound still took 26 s in three attempts, and ended with a `Shuffle`. Its trace has no plans, so the causes are from the sizes and the code. Nearly every
feeder has a moved meter, so the first attempt measured 9.2 million rows in one exchange. The correction scaled the source nodes with the rows, to over a quarter of the mesh, and the `Shuffle` lost its region's
cut. `ToNode` was also priced as if its rows crossed the mesh. The bound now grows only if few rows had set it, and the rows of a local key are priced at two hops. These two changes have not been measured at full size.
