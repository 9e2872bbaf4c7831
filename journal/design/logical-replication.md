# Replicating row ids instead of files

## Problem

At 2 Mbit/s, a copy of 500 MB takes over half an hour to rebuild. Meanwhile a home with one link has
no other candidate, so the rebuilding one must confirm writes. A node with a day-old disk should
fetch one day of rows, although its peers have compacted everything since.

## Options

Only the last was built; the others were rejected on paper.

| Option | Why not |
| --- | --- |
| Ship the log, or else a whole checkpoint | An old disk costs as much as an empty one, and writes wait for it |
| Log each compaction, so that all copies have the same files | The candidate merges a million rows on the path of acknowledgements, and an old disk still refetches every merged segment |
| A separate tail-only mode for rebuilding candidates | A second state machine, which every read and recovery rule must handle |
| Agree on live row ids only, and let any copy lack values | Chosen |

With the incarnation in the row id, divergence needs no log truncation: the receiver installs the
sender's live ids and keeps whatever rows it has. Old, empty, divergent and corrupted disks, new
candidates, and a second candidate that lost the race for a bulk load all take this one path.
`Table::install_part` serves catch-up, fetching and compaction alike.

The costs: rows of different incarnations never merge, so each restart leaves a few more parts, and a
deleted row between two live ones keeps its slot (compaction overwrites it with its predecessor).

## Both candidates hold full copies

The starting design gave the second candidate only the tail written during an outage. Feeding it
everything in batches costs a third copy on disk and one more sync every 4 s. In return the first
candidate can be dropped after 4 s without any rebuild, and a write can be sent to the second after
75 ms instead of after failure detection.

## Measurements

| Case | Result |
| --- | --- |
| Bulk load of 1.6 MB over one simulated link of 2 Mbit/s | 93% of the link; slowest of 20 concurrent inserts 17 ms |
| `COPY` of 300,000 rows (2.4 MB), six real processes on a shared machine | 91% of the link, parsing included |
| A query from another node while that home rebuilt from an empty disk (about 11 s) | 0.07 s |
