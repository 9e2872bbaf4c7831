# Joins on time

## Problem

An inequality was tested on every pair of rows with an equal key. Joining 20 million readings to 2 million periods of
2,000 feeders is 20 billion pairs, and did not finish in 20 s. A correlated `ORDER BY ... LIMIT 1` also ranked those pairs.

## The operator

| Option | Outcome |
| --- | --- |
| Sort both sides and merge | Not built. It sorts the large side, which the hash join streams. |
| An interval tree for each key | Not built. Periods seldom overlap, so one binary search does the same work. |
| A running maximum of the ends | Not built. One early open period makes every search linear. |
| Sort each key's rows, and link each to the latest earlier row with a greater end | Chosen |

Values are searched by integer codes that keep their order but may tie, and the whole condition is still tested on each
candidate. So one implementation serves integers, floats, numerics and text. Each key remembers its last position,
because readings arrive in time order. That hint was not measured alone, and shuffled rows take about as long, so it
gains little.

## As-of joins

A new join kind would need its own placement strategies. Instead `lag` gives each row the time of the next one, and the
as-of join becomes a join on periods, which the planner already places. The cost is a sort of the inner table.
`max` joins the periods and then the table again, and `NOT EXISTS` first joins the table to its own periods.

## What went wrong

CPU time of `benchmarks/scan/compare_range_joins.py`, one run for each of the first two rows. The second ran beside a
compiler. docs/performance-operators.md has the current figures.

| Step | Period | `LIMIT 1` | `NOT EXISTS` |
| --- | --- | --- | --- |
| The search and the rewrites | 2.2 s | over 20 s | 14 s |
| The planner keeps `until IS NULL` in the join condition | 5.7 s | 8.1 s | 19 s |
| A NULL bound is searched too | 1.9 to 2.4 s | 2.3 to 2.7 s | 2.4 to 4.0 s |

- The planner computed `until IS NULL` below the join, as a Boolean column, so the operator saw only one bound.
- When the periods were the probe side, the NULL was on the bound instead of the sorted value, with the same effect.
- The comparison with all pairs found two wrong answers before the change landed: `ORDER BY t DESC` ranked NULLs that the
  bound removes, and a strict comparison narrowed an open end by one.

## Left

A row costs about 100 ns, several times a probe of a unique key. A search with two bounds is exempt from the limit on a
join's pairs, so a very wide band runs until the query's time limit. `EXISTS` by a minimum or maximum, and the estimate
of a period's selectivity, were not timed alone.
