# Computing by keys that have moved

## Problem

On 640 full-size nodes, windows, percentiles and self-joins by key took 8.2 s in the median, for a limit of 0.25 s
([full-size-history.md](full-size-history.md)). Seven of twelve shapes spent 5 to 10 s on links.

1. The election of a key directory sent all 1.25 million keys to the centre and back, although 98% are private.
2. All rows of a shared key then moved to one holder. The largest node shares about 200 meters, with 8,700 rows each.

## The bytes that must move

A moved key's rows are disjoint in time on its two holders, apart from late rows. `lag` needs one row of the other holder, a join with
the previous week 168, daily groups one group, and a median the values between the two holders' own medians.

## Options

| Option | Verdict |
| --- | --- |
| Elect among the index's shared keys only, and move the minority's rows | Removes the centre, but a quarter of the shared rows still move: 0.3 million for the largest node, or 1 to 3 s on its links. Not built. |
| Exchange ranges of times, and then the rows within reach | Chosen. It is exact for any layout, and moves all shared rows only if they interleave. |
| One operator for each protocol | Rejected. One flag on `ToHolders` suffices, and the rest is joins and aggregates that the planner composes, prices and tests. |
