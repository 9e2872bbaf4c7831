# Lowering subqueries and grouping sets

## Problem

A subquery cannot run once for each outer row when each run is a round trip over the mesh. It must
become a join, and the form of that join decides whether the holder index applies: `ToHolders` needs
a plain equality on a stored column, and cannot serve a key on which NULL equals NULL.

## Method

`EXPLAIN ANALYZE` of the third run, on a simulated 16-node mesh with reference links. Each node has
1,000 meters and 5,000 readings, and 3% of a node's readings belong to the next node's meters. The
rejected forms were written out in SQL. Rounds and bytes are counted in simulated time, so they do
not depend on the shared machine's load.

## Correlated aggregates

`SELECT count(*) FROM readings r WHERE kwh > (SELECT avg(kwh) FROM readings WHERE meter = r.meter)`

| Form | Rounds | Busiest link |
| --- | --- | --- |
| The general method: join the distinct outer values (the domain) into the subquery, left-join the domain again for empty groups, and join back with NULL equal to NULL | 48.4 | 28,138 B |
| Pull the equality up, so that it becomes a group key and a plain join key | 12.7 | 181 B |

Pulling up fails when an inequality sits below an aggregate or a limit, so the general method stays
as the fallback, with two changes. An aggregate at the top of the subquery left-joins the outer rows
directly, which saves one copy of the domain. And normalization makes a key plain when a filter
proves one side non-NULL, which a correlated equality always does. With `AND day < r.day` in a
correlated `max`, the fallback then also takes 12.7 rounds and 181 B. We had expected it to be much
slower than pulling up; in this case the NULL-safe keys were the expensive part, not the domain.

## NOT IN

`SELECT count(*) FROM meters WHERE id NOT IN (SELECT meter FROM readings)`

| Form | Rounds | Busiest link |
| --- | --- | --- |
| One anti join on `(id = meter) IS NOT FALSE` (first run) | 19.2 | 271 B |
| An anti join on the equality, and two counts of the subquery | 12.7 | 444 B |
| The floor: `NOT EXISTS`, which ignores NULLs | 12.6 | 361 B |

The first form sends few bytes here only because consecutive ids compress to a range. It has no key,
so it compares all pairs of rows. We chose the second. The counts disappear when both columns are
`NOT NULL`, and a plain `IN` in `WHERE` never computes them.

## Grouping sets

`GROUP BY CUBE (region, day)` over the join of both tables:

| Form | Rounds | Busiest link | Joins evaluated |
| --- | --- | --- | --- |
| One aggregate for each set, and `UNION ALL` | 13.0 | 815 B | 4 |
| The finest groups once, merged for each set | 12.9 | 367 B | 1 |

The second needs mergeable aggregates, so the first remains for `DISTINCT` and percentiles.
