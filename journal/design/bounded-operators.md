# Bounded operators

## Problem

Every operator of `faf4dea` held its whole input or all its groups. It refused 17 of 60 ordinary statements
over 60 million readings, and 2 at 6 million. Its median CPU time was 1.06 times DuckDB's, with a refusal
counted as infinite.

Every figure here is a single run on a machine with a load average of 12 to 50 on 8 cores. The same plain
loop took 1.1 to 1.6 ns a row, and the same operator 9 to 39 ns. Only large differences mean anything.

## Design

One structure serves all operators: rows by partition, in runs with frames of reference of 0 to 8 bytes a
value. A run stays in memory or is written with one call, so spilling is no separate algorithm.

| Question | Chosen | Rejected without being built |
| --- | --- | --- |
| A full aggregate table | Keep it, and partition the rows of other groups | Spilling partial states needs a merge for every function. Rescanning for each hash range repeats the joins below. |
| Sorting | Range partitions from a sample | A merge compares row by row across columns. |
| A window partition beyond memory | Pages, a bitmap of boundaries, and partial aggregates between frame bounds | A second, streaming implementation of every function |
| When an optional aggregate passes rows through | While a hash sample of all keys shows under 1.5 rows a key | Deciding on a prefix: readings cycle through their meters, so every prefix looks unique, and a join above would multiply the duplicates. |
| Top-k for each group | A filter before the ordinary window | A heap of whole rows needs row comparisons and its own tie rules. |

## Measurements

Version 1 is `2ba9674`. Version 2 adds the changes in the next table, and also the planner's filter passes,
vectorized expressions and percentile narrowing. Times are CPU milliseconds.

| Statement | `faf4dea`, 6 million | Version 1 | Version 2 | `faf4dea`, 60 million | Version 2 |
| --- | --: | --: | --: | --: | --: |
| `duplicates` | 434 | 226 | 175 | refused | 3,074 |
| `distinct_many` | 881 | 233 | 250 | refused | 4,371 |
| `distinct_by_meter` | 889 | 402 | 348 | refused | 2,722 |
| `median_by_meter` | 1,992 | 592 | 172 | refused | 2,197 |
| `percentile_double` | 2,003 | 590 | 120 | refused | 1,197 |
| `deep_offset` | 960 | 338 | 173 | 4,554 | 3,798 |
| `latest_by_meter` | 1,310 | 26 | 36 | refused | 336 |
| `top_three_by_serial` | 2,017 | 153 | 75 | refused | 706 |
| `lag` | 2,049 | 148 | 222 | refused | 5,374 |
| `moving_sum` | 3,340 | 218 | 360 | refused | 6,292 |
| `partition_total` | 1,818 | 198 | 209 | refused | 960 |
| `running_total` | 1,774 | 513 | 1,045 | refused | 7,001 |
| `global_rank` | 1,322 | 635 | 820 | refused | 8,294 |
| `self_join` | refused | 672 | 592 | refused | 6,842 |
| `above_own_average` | 1,537 | 2,024 | 169 | 16,513 | 1,732 |
| `stddev_by_status` | 98 | 102 | 45 | 987 | 475 |
| `correlation` | 318 | 136 | 42 | 3,485 | 406 |
| Median over DuckDB, all 60 | 0.88 | 0.53 | 0.34 | 1.06 | 0.52 |

The changes were not built one at a time. Each was made for a cost in a profile, and is listed with the
statement that it mainly affects.

| Cost in version 1 | Change | 6 million rows, ms |
| --- | --- | --- |
| Three hash tables for a two-column key: over half of `duplicates` | Pack keys with known ranges into one integer | 226 to 175 |
| Each addition waits for the last store with three groups: 65% of `stddev_by_status` | Eight totals for each group | 102 to 45 |
| One cast evaluated for each of six sums in `correlation` | Share arithmetic between calls | 136 to 42 |
| An average finalized for each joined pair in `above_own_average` | Evaluate build-side terms once a row | 2,024 to 169 |
| Sorting rows before the offset in `deep_offset` | Skip those partitions | 338 to 173 |
| Sorting for `partition_total` | Group, then join | 198 to 209: no gain shown at this size |
| Buckets of four rows in the sort, 31% of `global_rank` | Three radix passes | 635 to 820: no gain shown |
| Two cache misses a row in a join with 300,000 keys | Index by key, and narrow the payload | 5-10 to 6-11 ns a row: no gain shown |

The last three ran at a higher load than their baselines, and need timing on an idle machine. So do sharing
dictionaries between segments, `4be621d` (minimum and maximum) and `bda0b63` (a common cutoff for top-k),
which were not timed by themselves at all. `2ba9674` has the earlier forms.

## Wrong guesses and faults

- We expected partitioning to dominate. Random reads of tables of 1 to 3 MB did: 72% of "the latest row of
  each key". Other processes kept the shared L3 cache full, as a small gateway's cache would be.
- Stopping a table of unique composite keys at an eighth of its size coincided with the threshold for passing
  rows through, and disabled that for composite keys. Version 2 was measured with this fault.
- A full table did not update a group's representative. See equal-values.md.

## Not done

- Text that does not fit a dictionary is allocated for each row when a partition is read.
- A top-k for each group drops rows only by its first sort key, and a text by its first eight bytes. With many
  ties it sorts most rows, within the memory limit.
- A moving average of doubles divides big integers for each row, about 400 ns.

## Many large queries at once

Forty aggregates, windows, self-joins and sorts of 6 million rows started together on one core with `--memory-limit-mib 256`.
In sequence they would take 12 to 18 s. Each row includes the changes above it.

| Change | Seconds | Failed with 53200 |
| --- | --- | --- |
| `d0c88f3` | 38 | 16 |
| A query that waits for memory gives up its core | 12 | 19 |
| At most three large computations start while memory is short | 76, 16 | 5, 1 |
| Those that wait to start count as blocked, and hold half as much | 16, 11, 13 | 0, 6, 0 |

The remaining failures were computations that all started before memory was short, and then grew together. A unit test of 40
such computations fails on `5ea1b92`.

| Option | Verdict |
| --- | --- |
| A token for each of three large computations (`5ea1b92`) | It is checked once, and anyone gets one while memory is plentiful |
| One token, taken only when memory is short | Not built. A query of 10 MB would wait for one of 60 s |
| Restart a failed stage alone | Not built. A query that can never fit would run twice, and stop all others |
| **Each growth leaves four times the computation's size free for each larger one** | Chosen. The largest never waits for a turn, so the wait needs no timeout. The factor was calculated, and no other was tried |

`benchmarks/generated/memory_limit.py --scenarios spilling`, one run each, beside other benchmarks. Each cell has the seconds, the
peak of anonymous memory and the failures. Its queries differ from those above.

| Limit, MiB | `5ea1b92` | `dde38b4` |
| --- | --- | --- |
| 256 | 16.5 s, 270 MiB, 0 | 11.2 s, 244 MiB, 0 |
| 128 | 14.1 s, 168 MiB, 1 | 12.7 s, 153 MiB, 0 |
| 64 | 11.1 s, 92 MiB, 0 | 12.7 s, 98 MiB, 0 |

Of 150 such queries on 2 million rows at 128 MiB, admission refused 50, and the others were answered. A query whose state cannot spill
and takes most of the budget can still fail beside many others, which keep their memory while they wait.

## One computation took the last byte

Two of the 11 large cases failed with 53200 on a node that only relayed them. It was warming its replica's cache for the previous query,
collected an aggregate of 60 million rows, and then waited 10 s for more memory. `4a5779e` fixed the warming. `fd68ea2` keeps a
32nd of the budget from large computations. With both, all 11 are exact (one run, 16 nodes on six cores):

| Limit, MiB | Most anonymous memory of a node | Latest row of each key | Duplicate rows | Slowest |
| --- | --- | --- | --- | --- |
| 2,048 | 569 MiB | 0.41 s | 2.3 s | 3.3 s |
| 512 | 273 MiB | 0.29 s | 2.2 s | 2.7 s |

On a file system with 200 MiB free, a spilling join failed with 53100, and the next insert succeeded. A node that was killed with
100 MiB in a spill file left no file and no used space.
