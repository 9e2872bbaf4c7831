# `extract` of an infinite time

`WHERE extract(year FROM valid_until) = 2025` got `0A000` as soon as one contract was open-ended, because `NUMERIC` had no infinity.

| Option | Outcome |
| --- | --- |
| Bind a comparison of `extract` to `date_part` | Covers filters, but not `GROUP BY`, joins or output. It would also stop `HAVING` from matching its group key. |
| The value 10^131072, just beyond the type's limit | Orders correctly without any code, but takes 54 kB, and `x - x` is 0. |
| A new variant of `Value` or of the column | Changes every kernel and two formats. |
| A reserved scale, with a mantissa above 128 bits | Chosen. No decimal kernel takes it, and the generic encodings store it as they are. |

`NaN` stays unsupported: it exists only inside a sum or product, and the check of limits refuses it. A product does not distribute over a sum with an infinite operand, so a
factored aggregate of unbounded numerics checks its operands, as one of floats does.

The tests are `infinite_numerics.slt`, and the comparison of every function with PostgreSQL, whose samples include both infinities.
