# PostgreSQL's regression tests as an oracle

## Problem

The generated queries are valid and ordinary by construction. They never had a forward CTE reference, a
recursive self-join or `INTERVAL (0)`, all of which gave wrong answers.

## Design of the runner

| Question | Options | Choice |
| --- | --- | --- |
| How tables reach the cluster | Replay the DDL, or copy each relation before a query | Copy. The DDL uses inheritance, partitions and constraints that cutwise lacks. |
| Answers that SQL leaves open | List them, or detect them | Detect, because a list changes with every change to a sort. |

A run of ties ends where PostgreSQL gives the same rows under opposite tie-breakers, and the cluster must
agree at each such point. A query whose answer PostgreSQL itself changes on shuffled copies of its tables
is not compared further. These two rules explained 29 of the queries that differed.

## What it found besides the known cases

- `to_date('2005426', 'YYYYWWD')` read a year of seven digits, because the input ended before the
  unsupported pattern.
- The variance of numerics with 16,383 decimals was off in its last digit, because their squares are rounded.
- `last_value` and `ROWS` frames ignored a sorted subquery's order, which `lag` kept.
- `TABLE t`, though documented, and `(VALUES (1))` as an operand were errors.
- 1,638 valid queries were reported as mistakes. Most named a function that only PostgreSQL has, so the
  binder now has the list of those names. Syntax is classified only after the parser has failed, so no
  rule can refuse a statement that parses.

One difference is PostgreSQL's. With three equal select items in a `CUBE`, PostgreSQL 15.18 sorts by only
the first of them in `ORDER BY`, although the others differ in their NULLs.
