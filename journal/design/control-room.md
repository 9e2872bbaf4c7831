# Control-room features

## The reachable grid

One disconnected spur refused every grid-wide query. A setting that skips nodes would break promise 4, so the statement itself must say so.

| Option | Verdict |
| --- | --- |
| A semijoin at run time | Not built. Every fragment is pinned before any operator runs |
| Evaluate the node list during binding | Not enough alone. A query that starts between a silent failure and its detection lists the node, and would wait 10 s |
| **The same, and bind again when a listed node becomes unreadable** | Built. The slowest of 240 queries during four silent outages on 64 nodes took 2.1 s |

## Memory of idle sessions

Two idle cursors held 866 MB, and a third session failed with `53200`.

| Option | Verdict |
| --- | --- |
| A default for `idle_in_transaction_session_timeout` | Not built. It ends harmless transactions, misses `WITH HOLD`, and others fail until it expires |
| Spill held results to disk | Not built. It would keep the session, but needs a second path for cursors, portals and write sets |
| **Idle sessions are an evictable cache of the memory budget** | Built. Nothing ends unless memory is short, and small sessions never do |

## Adding a primary key

Homes write under their own catalog, so no lock can stop them while the rows are checked. The statement checks, commits, and checks again
once every node has the key; a transaction that wrote under the old definition fails. The columns are not marked `NOT NULL`, because
the normalizer treats that as a fact, and a row between the two checks could then cause a wrong answer.

## `REPEATABLE READ`

DuckDB's extension opens every transaction with it. No snapshot outlasts a statement here, so a read-only transaction gets one statement that
reads tables, and a second is refused. That serves a scan or `postgres_query`, but not a join in DuckDB.

## Temporary tables

They are write sets that are never committed. The first version copied the primary key's hash index in each transaction: with a million
rows, 100 single-row inserts took 14.3 s. A copy now shares the index and adds a layer, and they take 0.67 s, which includes indexing the million rows once.

## Times on small and large inputs

One run of `benchmarks/control_room.py` on 723aea3 with the fixes a832f6e and 9f2cc84: 64 nodes on one idle 8-core machine, with links of 2 Mbit/s and 5 ms.
The farthest home is 10 hops away. A range covers three executions, including the first. Every answer was checked.

| Seconds | 1,000 rows | 1,000,000 rows |
| --- | --- | --- |
| `INSERT` on the connected node; on the farthest home | 0.03; 0.33 | 5.6; 8.4 |
| Single-row `UPDATE`, likewise | 0.02; 0.27 | 0.02; 0.27 |
| `cutwise load`, split among all homes | 1.2 | 2.4 |
| `cutwise load` of a BIF file; of a UAI file | 0.10; 0.11 | 9.6; 8.7 |
| `CREATE TABLE AS` | 0.34 | 5.8 |
| `ADD PRIMARY KEY`; `RENAME` or `DROP COLUMN` | 0.56; 0.31 | 0.61; 0.30 |
| Filling a temporary table with a key; then 100 single-row inserts | 0.002; 0.03 | 0.30; 0.03 |
| A count over the readable nodes | 0.13 | 0.13 |
| `marginals` with constant evidence; with a subquery | 0.14 to 0.72; 0.26 to 0.44 | 0.14 to 1.4; 0.26 to 0.44 |
| Over a view that changes one factor; all factors | 0.27; 0.26 to 0.28 | 0.26 to 0.27; 0.63 to 4.5 |
| Over a view that omits half of the factors; that joins | 0.26 to 0.27; 0.14 | 0.43 to 0.92; 0.77 to 1.6 |
| `most_probable_states` of all variables | 0.27 to 0.28 | 1.8 to 3.0 |

`cutwise.cluster_queries` and `pg_stat_activity` take 0.12 s. The slowest of 240 queries during four outages took 2.1 s.

| Dashboard, seconds | Small mesh | 640 nodes |
| --- | --- | --- |
| The request for the mesh; for all queries; for a node's links | 64 nodes: 0.01; 0.33; 0.05 | 0.02; 0.49; 0.12 |
| The first display in Chromium, from prepared replies, on a busy machine | 24 nodes: 0.4 | 1.2 |

| Gap | Cause | Outcome |
| --- | --- | --- |
| `INSERT` took 6.2 s and `CREATE TABLE AS` 6.4 s on 5ea1b92 | The link to the replica, which needs 5.4 s for the values' 10 random bits | [Compressed chunks](large-writes.md#compressed-transfers). A copy of the node's own fragment now also streams: 4 million rows failed under a limit of 64 MiB |
| The routed `INSERT` took 13.3 s | The rows cross the mesh before they go to the replica, and the links idled after each of eight steps | 12.6 s with compressed chunks, and 11.9 s with larger steps. The 8.4 s above came with other changes, and its cause was not isolated. Overlapping the two transfers was not built, because a load is sorted by time first |
| A temporary table's key index took 0.7 s | An allocation for each row | One flat hash table |
| The first query over a view that changes all factors took 15 to 35 s in five runs, and 5 s in two of earlier builds | Each block of the added rows hashed the whole batch | Each block is sliced first: 3.4 to 4.5 s in four runs |
| The first display took 2.0 s on 640 nodes | A floating-point remainder for each random number of the layout | An integer generator |
| A model of a million rows loads in 9 s | About 5.5 s on the link, after about 3 s of converting arrays value by value | Not changed |

## A wrong answer

The profile of that view led to code that used a row's id offset as its index. The two differ once compaction has removed rows
from a segment, so a view that omitted a state of `v7` removed one of `v11`. Model views and sparse segments had been built at the same
time, and no test combined them.

## Files as users save them

182 variants of two CSV files, a BIF and a UAI file were loaded. None was misread; spaces around a text are kept, as documented.
Of the refusals, only that of the Unicode minus sign was needless.
