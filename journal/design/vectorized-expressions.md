# Vectorized expressions

## Problem

Most functions ran for each row through boxed values. Evaluation for each distinct value existed, but only
within a chunk of 4,096 rows, so it missed a dictionary of 20,000 serial numbers. `to_char` parsed its
template, and `AT TIME ZONE` looked its zone up, for every row.

## First design: a memo for the computation, and kernels

All figures are from `benchmarks/scan/compare_functions.py` on 2 million rows, at a load average of 30 to 90
on 8 cores. "Before" is one run of `faf4dea`, and "after" the median of three of `304e4d8`. The scan and
`max` alone cost about 4 ns a row.

| Statement | Values | Change that applies | ns before | ns after |
| --- | --- | --- | --: | --: |
| `replace` | 20,000 | Memo by dictionary code | 355 | 11 |
| `round(voltage::numeric, 1)` | 200 | Memo by bits | 867 | 7.4 |
| The same | Distinct | 128-bit conversion instead of formatting and parsing | 505 | 69 |
| Two `AT TIME ZONE` | Runs | Evaluation once a run | 251 | 5.4 |
| The same | Distinct | A table of the chunk's transitions | 897 | 11 |
| `to_char` with six fields | Distinct | A compiled template | 2,737 | 261 |
| `length(voltage::text)` | Distinct | `zmij`, and one buffer between functions | 729 | 57 |
| `kwh / 1000` | Distinct | 128-bit division | 172 | 68 |

The memo evaluates only values that occur. Evaluating a whole dictionary would be simpler, but an entry that
a filter removed could raise an error, and a dictionary of distinct values would be evaluated twice.

Median CPU time over DuckDB's:

| Family | Few, before | Few, after | Many, before | Many, after |
| --- | --: | --: | --: | --: |
| Arithmetic | 1.14 | 0.77 | 1.18 | 1.00 |
| Numeric division | 15.05 | 3.85 | 15.30 | 5.47 |
| Rounding | 13.13 | 0.72 | 9.75 | 0.99 |
| Mathematics | 4.22 | 0.65 | 4.66 | 0.88 |
| Conditionals | 0.91 | 0.85 | 1.13 | 0.62 |
| Dates | 0.81 | 0.45 | 0.79 | 0.27 |
| Time zones | 1.30 | 0.02 | 4.43 | 0.05 |
| Formatting | 6.39 | 0.62 | 11.38 | 2.19 |
| Text | 4.39 | 0.54 | 7.61 | 3.85 |
| Text comparison | 0.83 | 0.90 | 7.67 | 4.43 |
| Patterns | 0.20 | 0.10 | 5.96 | 3.23 |
| Results | 2.19 | 0.74 | 6.54 | 3.05 |

## Second design: recycled allocations

The guess that the functions were the cost of distinct texts was wrong: `length` went only from 137 to 128 ns.
The profile had the allocator first, then `max` over texts, then the decoding of stored blocks.

| Option | Result |
| --- | --- |
| Another allocator | Rejected earlier for its memory (node-cpu.md) |
| Overwrite the texts of dropped dictionaries (chosen) | Building and dropping 4,096 texts: 58 to 68 ns each before, 14 to 19 after |
| A text column as one buffer with offsets, stored uncompressed | Not built. It changes every operator, and segments cross slow links. |

With a reused zstd context too, decoding a block of distinct texts takes 37 to 54 ns a row. That still exceeds
DuckDB's 17 ns for a whole `length` statement, so the target of half of DuckDB's time needs the third option.
In one later run, which also had word-wise comparison in `max` and other work on the operators, the medians
for many values were 1.20 for formatting, 2.19 for text and 2.04 for patterns.

Inline texts later replaced the recycling ([text-keys.md](text-keys.md)).

Numerics that differ in scale have the same limit: a column of them is a vector of boxed values.
