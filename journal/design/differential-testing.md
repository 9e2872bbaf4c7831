# Testing against PostgreSQL

## Problem

The binder, the functions, the operators and the planner are all our own, and every answer must
equal PostgreSQL's. A generated query is only useful if it has one correct answer, PostgreSQL accepts
it, and the cluster runs it with a distributed plan.

## Decisions

**One correct answer by construction, instead of tolerances.** Floats are small multiples of 1/4, so
PostgreSQL's sums are exact in any order. Every numeric has scale 2, so equal values print alike. A
`LIMIT` always orders by all columns. Results are then compared as text. Two ambiguities got through
and were reported as wrong answers: averages of `1.5000000000000000` and `1.50000000000000000000` tie
in an `ORDER BY`, and two window functions can number duplicate rows differently. The comparison now
sorts such ties, and the generator emits one such function in a select list.

**Random exchange costs.** With tens of rows, gathering is always cheapest, so 85% of the queries set
`cutwise.perturbation_seed`. Of 2,235 sampled plans, 36% had a broadcast, 23% a shuffle, 19%
`ToHolders`, 11% `ToOwner` and 5% a lookup.

**Shrinking by seeds, not by syntax.** Each part of a query draws from its own generator. The shrinker
forces one part at a time to its simplest choices, so every candidate is valid SQL and no second
grammar is needed. It also removes statements and rows. The two planner faults below shrank from
over 250 statements to between 5 and 11, not counting settings.

**Long scenarios.** One cluster serves 200 queries with writes between them. That was chosen to save
start-up time, but the stale owner fault below needs a query, a delete and a different query.

## What it found

| Stage | Queries | Findings |
| --- | --- | --- |
| Binder and operators on one node | 3,136 | 393 syntax errors: sqlparser cannot read a subquery that starts with a parenthesis. |
| The same | 6,368 | A table function with a subquery argument exposed the wrong column, and a column name differed. |
| The same | 30,400 | No fault. |
| Clusters | 3,380 | No fault, which was misleading. |
| Clusters, a run that timed out | under 25,000 | Four wrong answers and an internal error with one cause: the composite owner. |
| Clusters | 22,278 | One wrong answer: the stale owner. |
| Clusters, after both fixes | 105,759 | Four differences, all a fault of PostgreSQL 15.18 with `= ANY` of an empty array above an outer join (docs/sql.md). We reproduced each form on PostgreSQL alone, where `OFFSET 0` changes its answer to ours. PostgreSQL 18.6 agrees with us. Ignoring such differences would have hidden our own faults in that rewrite, so the oracle now gets an equivalent form. |
| Clusters with session time zones, four runs on successive commits | 176,880 | No difference. |
| The same, at `f6d1501` | 100,557 | Two differences, both a fault of the generator: `LIMIT 1` cut between `1.5000000000000000` and `1.50000000000000000000`, which tie. Without the limit both systems return the same rows. Such a column now gets `trim_scale` under a limit, and keeps its scale otherwise. |

Both cluster faults came from one assumption: that after `ToOwner`, a row's node holds its key.

- **The composite owner.** All composite keys that contain a NULL share one index code and so one
  owner, which need not hold any of their parts. The planner now keeps the assumption only for a
  single key, and not for expressions over it.
- **The stale owner.** An index lists a holder until its next epoch, even if its rows were deleted.
  A newer index for the following join did not list that node, so the row found no match. Dropping
  the assumption would have cost every aggregate-then-join its holder exchange. Instead, only when
  another index follows, the owner returns the keys that it had no row of, in one more exchange
  between neighbours. We did not measure that round's cost.

The generator parenthesizes everything, so it could not find parser faults. Written queries with
PostgreSQL's results did: sqlparser groups `@ a - b` and `a ^ -b ^ c` differently, reads `ISNULL` as
an alias and `<>-` as an operator, and prints some string literals so that they do not parse back,
which would have corrupted view definitions.

A query costs about 11 ms of CPU in a development build on a shared machine. The profile is flat,
with a fifth in the allocator, so we did not optimize the harness.

## Idioms, and a newer oracle

The grammar draws each clause independently, so it almost never wrote an aggregate that ignores the unmatched rows of a left
join, or an as-of subquery. One query in five is now such an idiom, with random tables, keys, filters and aggregates.

Three differences had been attributed to PostgreSQL 15 by reading. Those queries were not kept, so we reduced the claim to
`SELECT a, b, count(*) FROM t WHERE a = 1 GROUP BY CUBE (a, b) ORDER BY 1 NULLS FIRST, 2, 3`. Version 15.18 plans the sort key
`b, count(*)` and returns the rows out of order. Version 18.6 sorts by `a` too. A later run
reported such a difference against 15.18, and the same scenario had none against 18.6.

A fresh seed found that `ROLLUP (upper(c), c)` gave a subquery the key `upper(c)`. PostgreSQL matches only columns inside a
subquery, so it computes `upper(NULL)` in the subtotal. That is fixed. Another found that PostgreSQL does not match `x % 3` to the key
`mod(x, 3)`. We match keys after binding, where the two are one expression, and documented the difference.

Of about 260,000 queries in these runs, none was refused with `54000`, and one with `53200`. It read single elements of
`array_agg(x) OVER ()`. All rows share one array, but the memory budget counts it for each row, so 20,000 rows are refused.
Evaluating the subscripts below the final sort did not help. That is not fixed.
