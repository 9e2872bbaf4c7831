# Values that compare equal but differ

## Problem

`'1 month'` equals `'30 days'`, `1.0` equals `1.00`, and `0` equals `-0`, yet an expression can tell them
apart. Release `faf4dea` grouped by such columns in two rewrites that the query had not asked for. Eager
aggregation counted 100 rows instead of 50, and a correlated subquery gave both intervals the result of one.
100,000 generated queries had missed both, because the generator avoided such values on purpose.

## Options for decorrelation

| Option | Outcome |
| --- | --- |
| A flag on group and join keys for binary equality | Not built. Every operator, exchange, hash and the holder index would need a second equality. |
| Number the outer rows, and run the subquery for each | Not built. It loses the sharing between equal outer values for every double. |
| An extra key beside the value: its scale, the sign of a zero, or its text | Chosen. Operators keep one equality, and types without such values get no extra key. |

`algebra/src/representation.rs` defines both the types and the key, for the planner too.

The domain of a subquery evaluates the outer rows a second time. If those come from a `GROUP BY` or a
recursive `UNION`, the two evaluations need not choose the same representative, and the join on the extra
key would lose the row. Such a source is therefore evaluated once and shared.

## Audit

These were read for the same fault, and none had it.

| Mechanism | Why it is safe |
| --- | --- |
| Equality and hashing of expressions and plans, and so common subexpressions and cache keys | Literals compare by representation |
| Group keys, `min`, `max`, `DISTINCT`, sort ties | The query asks for the merge. The least representation wins, in any row order. |
| Segment and link dictionaries | They hold bit patterns or mantissas of one scale; arrays compare by representation |
| Evaluation once for each distinct value | Only for text, Booleans, integers and mantissas of one scale |
| Zone maps and runtime filters | They decide only comparisons, which equal values pass alike |
| Segment partials | A condition moves above the grouping only if it compares such a column directly |
| Lookup slices | Keys select rows; only integer and text columns are restored from the request |
| Program cache | It compresses bytes |

Spilling later added a fault of this kind. A full hash table only looked keys up, so a later `1.0` did not
replace `1.00` as its group's representative. The operators' random test found it at seed 347, before the
change was merged.

## The generator

Tables now draw interval, unconstrained numeric and signed-zero columns. Expressions read them through
casts to text, `scale`, `extract` and date arithmetic, but never from a group key, an aggregate or a
subquery, where SQL leaves the representative open.

Both versions ran on `faf4dea` with only `differential/src/generator` replaced, from `--seed 1`:

| Generator | Scenarios | Wrong answers | Eager aggregation | Decorrelation |
| --- | --- | --- | --- | --- |
| New columns and expressions | 61 | 26 of 12,126 queries | Seed 3, step 119 | None among the 25 that were shrunk |
| Also a join or correlation condition on such a column's text | 36 | 15 | Seed 3, step 119 | Seed 4, step 87 |

We had expected the first version to be enough. But an equality between an outer and an inner column is
pulled up without a domain, and outer columns rarely occurred anywhere else under an aggregate. The second
run ended at seed 37, where a write with a generated condition changed 31 rows instead of 32.
