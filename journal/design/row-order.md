# Row order

## Problem

At d0c88f3 a row order reached its consumer in two ways. Normalization copied the keys of a `Sort`
that was directly below an aggregate, a window or a limit, and everything else relied on the physical
order of a batch. A `Let`, a `Reference`, the join of a subquery, decorrelation and the content cache
each lost it. Calls without keys sorted by their own values, so `array_agg(a), array_agg(b)` paired
values of different rows. 15 of the 22 queries in `row_order.slt` failed.

The differential test could not see this, because its generator added a total `ORDER BY` wherever an
order was observed. With queries that observe an implicit order, it found 54 wrong answers in 1,194
queries on d0c88f3 (seeds 101 to 106).

## Options

| Option | Result |
| --- | --- |
| Extend the search for a `Sort` in normalization | Not built. Decorrelation runs earlier, during binding, and has already turned a limit into a rank without keys. Every new rewrite would have to preserve the order again. |
| Make exchanges and operators preserve physical order | Not built. The batch encoding sorts rows to compress them, and merging on a tree interleaves senders. |
| Turn the order into columns while binding, and give each consumer explicit keys | Chosen. After binding, every operator but the root sees a bag, so no rewrite, plan or cache can lose an order. Columns that no consumer reads are pruned. |

## Details that we got wrong at first, or that cost something

- The position of an element is no order for `t, unnest(t.a)`: two equal rows with `{2,1}` would give
  `2,2,1,1`. The input needs a key in which all rows differ. A scan has its home and row id, an
  aggregate its group keys, and a join those of both sides. Only a shared relation needs `row_number()`.
- We expected explicit keys to make the cache's unordered digests right. They do not: a sorted
  aggregate can be a stage of its own below the final projection. An input whose order reaches the
  output therefore has an ordered digest.
- Joins in `FROM` get no order, although PostgreSQL often keeps that of one side. It depends on its
  plan, and `big JOIN (VALUES ...) LIMIT 10` would have to read all of `big`.
- `a UNION ALL b LIMIT 10` becomes a top-10 by the input's index. Each input whose rows all tie gets a
  plain limit, so it still stops early.
- A shared CTE exposes its order before any reader is bound. That needed column pruning for `Let` and
  `Recursive`, which had none.
- A recursive `UNION` has no order: an iteration column would make duplicate rows distinct.
- The generator's first version had `GROUP BY k ORDER BY k DESC` over rows sorted by `k`, and 3 of
  3,189 answers differed. PostgreSQL sorts those rows again, with an unstable sort. The generator now
  tests ties only where the input is already in the sort's order.
- The oracle first isolated each ordered query in a `MATERIALIZED` CTE, and 8 of 101,563 answers differed.
  All had a scalar subquery in such a CTE that references only an enclosing query. In those that we
  worked through, PostgreSQL 15.18 had kept the subquery's first value. The oracle now uses `OFFSET 0`
  and a test of the whole row.
- Row ids in a subquery's order looked like the target of an `UPDATE` or `DELETE`, which was then refused.
  The binder now traces the modified row ids to their own scan.
