# Bounded joins on one node

## Problem

Two kinds of queries were quadratic on one node. An aggregate below a join passed all rows through if the *mean* key had under 1.5 rows, and with them a default value in 3% of the rows. And a cycle of
binary joins enumerates all its paths, of which a frequent key has the square of its rows.

## Options for cycles

1. **A multiway operator in the plan.** Not built. The planner lacks the degrees, which differ between nodes, and every rule would need the new operator.
2. **Fuse a join with the one that closes its cycle,** as Free Join does. Not built: the planner's trees are bushy, and have aggregates between the joins.
3. **Recognize the cycle in the operators.** Chosen. An aggregate that the planner adds below a join is optional, so it may make a group of each row. The whole tree is then a function of one tuple
   of its inputs. Generic Join finds the tuples, and the tree's own operators evaluate them. Each node counts the pairs of the binary joins, samples one prefix in 64 of the search, and takes the cheaper.

## Results

CPU seconds on 260,000 edges among 100,000 vertices with Zipf degrees, one run each.

| Count | Binary joins | Generic Join |
| --- | --: | --: |
| 614,509 triangles | 2.17 | 0.24 |
| The same with a filter and a maximum | 2.52 | 0.22 |
| 3.5 million 4-cliques | 13.2 | 2.7, and 1.7 once a group of one row needed no accumulator |
| 31 million 4-cycles | 12.3 | 13.1 |

4-cycles gain nothing. A worst-case-optimal join is still quadratic on them, and needs a split into frequent and other keys.

## A frequent key

While an optional aggregate passes rows through, a table of 65,536 recent hashes now sends each recurring key to the groups. That alone changed nothing for a sum over two tables of 1.5 million rows:
the planner never grouped a nearly unique key. Offering that aggregate to the search changed nothing either, probably because it removes few rows and is pruned. It is now forced if a random row
is estimated to have over 16 equal ones. The sum takes 0.34 s instead of 13.3.
