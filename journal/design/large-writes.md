# Large deletions, conflicting updates and sparse segments

## Problem

A log entry listed its deleted rows at 2 bytes a range, and a manifest listed the live rows in the same way. Deleting a random tenth
of 60 million rows made both about 11 MB, and both travelled at write priority, above all queries. A statement that was retried
after a conflict held the node's write lock during its upload.

## Results

`benchmarks/links/large_writes.py`: four nodes on one machine with a core each, 2 Mbit/s, 5 ms, 60 million rows, one run of each version.
The latencies are the worst of ten inserts and ten queries a second on another table, from their scheduled times.

| Phase | d0c88f3: duration, insert, query | With staged row ids and table locks |
| --- | --- | --- |
| Delete 10% | 51 s, 48 s with 15 failures, 47 s | 18 s, 0.40 s, 0.21 s |
| A replica returns after 18 s | 0.34 s, 48 s | 0.18 s, 0.16 s |
| Update 10%, with a conflict each second | The conflicting writer got 53000, which ended the run | 114 s, 0.59 s, 0.29 s |
| A replica returns with an empty disk | Not reached | 0.33 s, 0.32 s |

A second run of the new version was worse, with at most 0.83 s for an insert and 0.39 s for a query.
The deleted set has an entropy of 0.47 bits a row, or 3.5 MB, which takes 14 s on the link.

## Options for the row ids

Only the last was built.

| Design | Why not |
| --- | --- |
| Send the same message at background priority | Later entries wait behind it, so writes still stop |
| Split the deletion into many entries | A statement is atomic, and the entries would still have write priority |
| Send the predicate | A replica may lack the rows' values, and a predicate may read other nodes |
| A manifest without exact row ids, completed as parts arrive | It would also let an only replica confirm writes at once. But copies would no longer agree on the live rows, which recovery relies on |
| Name a set by its hash, and download it beforehand | Chosen: it is how segments travel, and the log's protocol is unchanged |

Hashes of chunks alone would not converge: at 100 scattered updates a second, chunks change faster than the link carries them. So a
manifest names a fixed base and lists the changes since. A new base is made only when those exceed 32,768 ranges, so a replica
does not catch up while more scattered rows than that change during each download: by calculation, 2,300 a second for the table above.

## Locks

A retry needs to exclude only what could fail it again: deletions in its table, and new keys if it has `ON CONFLICT`. With one lock for
each table, inserts into a table with a primary key would have waited for a large update, so there are two. A conflict is still found
only at the commit, and the update above uploads its rows twice.

## Compaction

| Design | Why not |
| --- | --- |
| The home rewrites the survivors as a write with new row ids | It costs link bytes, fails users' transactions with 40001, and needs room on a full disk |
| A list of row ids beside each part | Every cache that names rows by their segment would have to include it |
| The row ids in the segment's footer | Chosen: the segment's hash covers them |

After deleting a random 99% of 20 million rows of two integers (one run, the median of seven queries):

| | Files | `GROUP BY` |
| --- | ---: | ---: |
| d0c88f3 | 3.3 MB | 194 ms |
| Row ids in the footer | 1.0 MB | 4.3 ms |
| The same rows, written anew | 0.42 MB | 2.1 ms |

The difference is 3 bytes a row: one in the segment, and two in the checkpoint, which must know the live rows of a lost segment.

## An only replica with an empty disk

Its download of the row ids takes 14 s for the table above, and writes were refused after 3 s. A manifest without exact ids would end the delay, but a home
with an old disk could then adopt deleted rows from that replica, so it needs a new log format and a new kind of refusal. It was not built. The home had no replica
during the whole outage before, so its writes now just wait for as long as the replica reports a running download.

## Compressed transfers

A bulk write takes the time of its segments on one link. These are the sizes after zstd on each chunk of 32 KiB, which takes about 0.1 ms:

| Table | Level 1 | Level 3 |
| --- | --- | --- |
| The reference workload's readings | 89% | 89% |
| Sequential ids with 10 random bits, whose entropy is 90% of the segment | 91% | 90% |
| Exponential readings with a rare flag | 70% | 69% |
| Events with a random UUID | 97% | 97% |

Sending a different half to each candidate could halve the time, but then no replica has a whole write. It was not built.
