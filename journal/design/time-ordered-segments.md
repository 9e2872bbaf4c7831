# Time-ordered segments

## Problem

Compaction kept rows in the order of their ids. With 1% of the rows up to a week late, every block had a late row, so zone maps spanned days. An hour of
a table that had grown by insertions took 0.034 s, against 0.002 s after a bulk load.

## Options

| Option | Outcome |
| --- | --- |
| New row ids after sorting | Rejected: copies compact independently, and agree only on ids |
| Segments by time range | Rejected: every late row would rewrite an old segment, and parts would no longer be ranges of ids |
| The permutation as a column of the file | Rejected: applying a deletion could then fail on a damaged block |
| The permutation in the footer, as packed differences from the identity | Chosen. The inverse is built at the first deletion. Times in random order take up to 2.5 bytes a row of memory for each direction |

Sorting puts a segment's late rows into its first blocks, so they need no structure of their own.

A segment with any deleted row is rewritten once it has lost none for 3 s, within a budget. Tables without a time column are exempt, because a rewrite makes a factor
model validate its section file again.

## Measurements

`benchmarks/scan/first_runs/compare.py aged`, in CPU seconds on a busy machine. These include the summaries; sorting was not measured alone.

| | Release | Now |
| --- | --: | --: |
| `one_hour`, 60 million rows | 0.034 | 0.003 |
| `one_day_by_region` | 0.058 | 0.007 |
| MB on disk | 989 | 966 |
| Sorting, merging and summarizing the release's 60 million rows after an upgrade | | 31 |
| 3,840 insertions of 2,000 rows with their updates, deletions and background work, one run each | 36 | 48 |

The last row misses the limit of 10%. Its profile is flat: summaries have about 5%, and sorting under 2%. The rest was not attributed. It includes one more
level of merges, the rewrites after deletions, and other changes of the same period.

Aged segments used to stop at 500,000 rows, because four inputs exceeded the limit of 16 MiB. That would have doubled the groups of their summaries, so two inputs
now suffice for a full segment.

## Read-ahead

With a device's read-ahead of 8 MiB, a query on a cold page cache read the other columns too. Mapped files now turn it off, and request windows of 512 KiB.
In single runs, `meter_history` read 294 MB instead of 478, and `numeric_ratio` 332 instead of 863. Their wall times were 1.79 s instead of 1.23, and 1.81 instead of 1.98.
So it saves page cache, but no time on this disk, probably because a scan waits for each window. Requesting the next one early was not tried.
