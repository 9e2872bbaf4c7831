# Expressions: one scalar definition, with kernels that may decline

## Problem

Results must equal PostgreSQL's, errors included, and scans need about a nanosecond a row. Two
implementations of each function would drift apart, most likely in overflow and NULL handling.

## Decision

Each function is defined once, on single values. A vectorized kernel never raises an error: on a
possible overflow or an unhandled representation it declines, and the scalar definition runs. A
function of one column with few distinct values (a dictionary, a narrow integer range, the days of
timestamps) runs once for each value in use. A test compares both paths for every overload.

Nanoseconds per row from the `expression_throughput` example, in three alternating runs on a shared
8-core machine with a load average near 50. Each row had one change.

| Expression | Change | Before | After |
| --- | --- | --- | --- |
| `greatest(bigint, constant)` | A kernel instead of the scalar definition | 39 to 48 | 0.6 |
| `round(decimal, 1)` | Reuses the cast kernel | 71 to 79 | 2.4 to 3.3 |
| `decimal / 1000` | Selects the scale with 64-bit arithmetic, and rescales once | 223 to 266 | 105 to 119 |
| `LIKE '%_1%'`, 40 distinct texts | Gives empty literals an allocation | 13.5 to 15.5 | 3.0 to 4.5 |

The `LIKE` cost was unexpected, since only 40 of 4,096 rows were evaluated. The explanation that led
to the fix is that an empty `String` has a dangling pointer, and that the AVX-512 `memcmp` issues a
slow masked load from it. The gain was measured; the mechanism was not confirmed separately.

Two cases stay slow because PostgreSQL gives each numeric its own scale, while a fast column has one
scale: quotients, and mixtures such as `coalesce(decimal, 0)` (37 to 44 ns, against 2 to 3 ns with
`0.000`). Padding the constant would be fast, but would print `0.000` where PostgreSQL prints `0`.

## What the comparison with PostgreSQL found

The first run of about 163,000 generated calls had 1,907 differences, of which 1,283 came from how
the test wrote `generate_series`. Numeric scales, float output and interval arithmetic, the expected
trouble, had none. The wrong results were in rarely considered places:

- `substring(text, '7', '3')` with untyped literals selects PostgreSQL's `SIMILAR` overload. Leaving
  an overload out can change which other one is selected, so it is now listed and refused.
- `|/` has no numeric overload, although `sqrt` has.
- `to_date` ignored a two-digit year, and `to_char` padded `ID` and dropped the sign of -0.
- `width_bucket` on numerics rounds its quotient before the floor.
