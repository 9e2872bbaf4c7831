# Joins on time

## Problem

An inequality was tested on every pair of rows with an equal key. Joining 20 million readings to 2 million periods of
2,000 feeders is 20 billion pairs, and did not finish in 20 s. A correlated `ORDER BY ... LIMIT 1` also ranked those pairs.

## The operator

| Option | Outcome |
| --- | --- |
| Sort both sides and merge | Written as a window over a `UNION ALL`, it takes 2.0 s (one run), against 1.3 to 1.6 s for a period and 1.7 to 2.5 s for the as-of spellings. It holds or spills the large side, which the hash join streams. |
| An interval tree for each key | Not built. Periods seldom overlap, so one binary search does the same work. |
| A running maximum of the ends | Not built. One early open period makes every search linear. |
| Sort each key's rows, and link each to the latest earlier row with a greater end | Chosen |

Values are searched by integer codes that keep their order but may tie, and the whole condition is still tested on each
candidate. So one implementation serves integers, floats, numerics and text. Each key remembers its last position,
because readings arrive in time order.

Two thirds of the time then went to the searches, each of which waited for its own cache misses. Now 64 advance in lockstep, and an
entry's end, row and link share a cache line. CPU seconds for a period, in three alternating runs:

| Search | In time order | Shuffled |
| --- | --- | --- |
| One at a time, with the last position as a hint (`5ea1b92`) | 2.0, 2.3, 2.4 | |
| In lockstep, without the hint | 2.5, 2.2, 2.5 | 2.3, 2.1, 2.1 |
| In lockstep, with the hint (`9b11e47`) | 1.6, 1.4, 1.5 | 1.8, 1.6, 1.4 |

We had guessed that the hint gains little. It gains a third. Its gain on shuffled rows is not explained.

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

A row costs about 70 ns, several times a probe of a unique key. The as-of spellings add about 0.7 s for their periods.
`EXISTS` by a maximum takes 0.18 s, against 2.0 s when a redundant second bound forces the search. The estimate of a period's selectivity was not timed alone.
