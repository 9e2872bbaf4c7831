# One key's history

## Problem

Rows are in time order, so each of 10,000 meters is in two of five blocks, and no block index helps. One meter's 6,036 of 60 million rows took 0.25 s.

## Options

CPU seconds on one core of a busy machine, for statements of `benchmarks/scan/first_runs`. ClickHouse, sorted by meter, takes 0.020 for the first.

| | Time order, before | Filters on codes | The same with a row index | Each segment sorted by meter |
| --- | --: | --: | --: | --: |
| `meter_history`, first run | 0.25 | 0.11 to 0.15 | 0.085 | 0.014 |
| The same, repeated | 0.20 | 0.09 | 0.045 to 0.052 | 0.009 |
| `latest_of_feeder` | 0.37 | 0.27 to 0.35 | 0.27 | 0.11 |
| `one_hour` | 0.002 | 0.003 | | 0.009 |
| `by_meter_and_hour` | 1.1 | 1.2 | | 5.0 |
| `register_steps`, a `lag` | 0.9 | 1.1 | | 9.5 |
| Bytes a row | 16.1 | 16.1 | about 18 | 14.7 |

- **Filters on codes** evaluate a condition once for each dictionary, and decode only the selected rows of the other columns.
- **The row index** listed the rows of each code, as a segment of `code * row_count + row`. It was built after eight scans. The commit "Filter on dictionary codes, and index
  the rows of repeated keys" has it. It spares only the key column: each selected row still costs a whole block of every other column, which is copied and checksummed.
  That was over 40% of its profile.
- **Clustering** is the benchmark's `clustered` section. It alone comes near 0.01 s. But the operators that consume time order lose their input, which costs 4 to 9 times on
  windows and buckets, and a recent window reads a whole segment. A table that grows by insertions would also store about 20 bits a row for the order of its ids.

## Decision

Rows stay in time order. The row index was removed: it gained under 2 times, and took more than the tenth that bytes a row may grow. A coarser index replaced it.

## The locator

A C loop on this machine gave the floors, in milliseconds of CPU time for a first and a second pass over a file in the page cache.

| | ext4, with large folios | tmpfs |
| --- | --: | --: |
| Copying 29,400 blocks of 7 kB, with 18 ms of other work | 39, 34 | 77, 50 |
| The same, prefetching each next block | 28, 30 | 68, 39 |
| 12,072 reads of 512 bytes from a mapping | 2.7, 2.6 | 26, 2.9 |
| The same with `pread` | 11, 11 | 16, 17 |

So no scan of the key's 105 MB can reach 0.01 s, but small reads can, where mapping a page is cheap. Sequential reads now prefetch; that was not timed in the engine by itself.

- **Postings name groups of 256 rows,** which takes 8 bits a row instead of 15. The key's group is then read to find the row.
- **Checksums for each 512 bytes are in the summary,** not in the segment. Old segments gain them without a rewrite, and narrow ones do not pay for them.
- **The located rows become a part in memory.** The ordinary scan spends about 2 µs on a block, which is more than reading the row.

| CPU seconds | Before | Now | ClickHouse |
| --- | --: | --: | --: |
| `meter_history`, bulk load and aged | 0.114 (on tmpfs) | 0.031, 0.027 | 0.013 |
| `latest_of_feeder` | 0.266 | 0.009, 0.008 | 0.039 |

`latest_of_feeder` needed no index. The search for each key's latest rows already stopped early, but not below a semijoin.

The target of 0.01 s is still missed by three times. A row costs 5 µs, for reads of four columns: each allocates, copies, verifies and misses the cache, as does its block's entry in the footer. Prefetching all of a segment's
located groups first would overlap those misses. A table of under 12 bytes a row has no locator, because it would add over 8%.
