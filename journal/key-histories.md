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

Rows stay in time order, with filters on codes. The row index was removed: it gained under 2 times, and took more than the tenth that bytes a row may grow.
The target of 0.01 s is missed by 10 times. The key column alone has 105 MB, which is 0.01 s at this core's memory bandwidth.

Two designs could reach it. One is an index together with a checksum for each 256 values, so that a row costs 400 bytes a column instead of 6,000. The other is clustering as an
option of a table, for which the segment format needs no change.
