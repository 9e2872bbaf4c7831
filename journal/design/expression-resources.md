# Memory and cancellation inside expressions

## Problem

Operators reserved their inputs and outputs, but nothing covered what happens inside one expression.
`string_to_array` on a 60 MB text took a node to 5 GiB, and so did folding 100 calls of `repeat`. A
cancelled `regexp_replace` kept its core for over a minute.

## Options

| Option | Verdict |
| --- | --- |
| A fixed limit for each value | Existed, at 64 MiB for some texts. It bounds neither 100 columns nor concurrent queries. |
| A counting allocator | Sees everything, but Rust aborts on a failed allocation, so it still needs checkpoints. Not built. |
| A budget and a flag as parameters of `evaluate` | The binder, the planner and DML evaluate too, and a caller that passes an unlimited budget is a hole. |
| State of the thread, set by `run_compute` (chosen) | Covers every caller. Dropping the future is the cancellation. |

The budget is charged in units of 2 MiB, so an ordinary chunk never touches its atomic counter.

`regex-automata` cannot interrupt a search, and one search costs the text times the automaton at worst.
A thread for each search could be abandoned but not stopped. Long searches now step a lazy DFA in our
own loop; short ones still use the library's prefilters. `ln` used as many extra digits as its argument's
scale, up to 16,383, in one call into `dashu`. Near one it now uses `ln_1p`, which needs none.

## Results

Unoptimized build on a busy machine, with the default limit of 2 GiB, one run each.

| Statement | Peak before | Peak after | Outcome |
| --- | --- | --- | --- |
| `string_to_array` of 60 million characters | 5 GiB | 1,364 MiB | `53200` |
| `regexp_split_to_table` with 30 million parts | 4.3 GiB | 441 MiB | `53200` |
| `IN` with 4 million items | 3.1 GiB | 70 MiB | `53200` |
| `IN` with 1.8 million items | not measured | 1,036 MiB | Answered |
| A recursive CTE that doubles a text | 3.0 GiB | 855 MiB | `53200` |

The parser's estimate was 350 bytes for each separator, measured on a `VALUES` list with spaces. A list
without spaces has half the separators and the same syntax tree, so the estimate now counts operands.

In the second after their timeout, `regexp_replace`, `LIKE`, `ln`, `exp`, `power` and `factorial` each
used at most 0.04 s of CPU.
