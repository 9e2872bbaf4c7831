# Percentiles by selection

## Problem

A percentile by key sorted all rows, or grouped them by key and value first. Where 2% of the keys had rows on two nodes, the
plan made three passes with joins, or sent the histograms of all keys to one node.

Figures are nanoseconds of CPU time a row, from single runs on 20 million rows and one core of a loaded AMD EPYC (Zen 4).

## Options

| Method | Cost | Result |
| --- | --- | --- |
| Sort by key and value | 51 for 10,000 keys | Kept for texts, weights, and values beyond half of the memory budget, because it spills |
| Append each value to a page of its group, then select by rank | 2.2 to append and 1.4 to select, as plain loops | Chosen |
| Bracket the rank by a sample, and scan again | A second scan, and a third if the bracket misses | Not built |

Values are kept as 32-bit integers while they fit, then as 64-bit integers. Computing the indexes and storing the values in one
loop took 3.4. In two loops it takes 2.2, because the stores' cache misses overlap.

| Statement | Before | First version | Now |
| --- | --: | --: | --: |
| One percentile by meter | 51 | 20 | 14 to 17 |
| Three percentiles of one column | 149 | | 23 |
| One percentile by key, on two nodes, with 98% of the keys private | 70.6 | 27.9 | 18 to 19.5 |

Percentiles of one column share a buffer, which explains the second row. A percentile without keys stays at 5.9.

## The distributed plan

A node finishes the keys that it alone has, and sends the rows of the others. It learns which they are from the same
directory as a window does. That plan scans the keys three times. Its roofline is 5.1, and its profile is:

| Share | Work |
| --: | --- |
| 20% | Appending to pages |
| 12% | Selection |
| 11% | Copying memory |
| 9% | The anti-join with the shared keys, which uses a hash table because NULL keys must match |

The planner predicts 442 ms for it, and it takes about 500 ms.
