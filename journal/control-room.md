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
