# Transactions are buffered on the connected node

## Problem

psycopg and SQLAlchemy open a transaction for every statement, and `pandas.to_sql` runs `DROP`,
`CREATE`, `CREATE INDEX` and its inserts inside one. Storage offers one atomic log entry, and the
catalog one atomic proposal. Neither can undo.

## Options

| Option | Verdict |
| --- | --- |
| Apply each statement at once and ignore `ROLLBACK` | Keeps rows silently. Not built. |
| Log each statement, with undo records | One replica round trip for each statement (15 ms measured for an `INSERT` on a 5 ms link), and every snapshot must skip uncommitted rows. Not built. |
| Hold the fragment's write lock from the first write to `COMMIT` | One idle client stops a substation's writes. Not built. |
| Buffer rows and DDL, and detect conflicts at `COMMIT` | Chosen. `executemany` of 10,000 rows with a primary key took 2.0 s, against 150 s for 10,000 round trips. |

A single statement is optimistic first and takes the write lock only when it is retried. So a long
`DELETE` does not block inserts, and 20 clients that increment one row all succeed.

The cost is that an explicit transaction gets `40001` where PostgreSQL would wait for a row lock,
and that schema changes and rows commit in two steps.

## What was wrong at first

The figures are single runs of a release build on a shared machine with a load average above 30.

- **Refreshing the catalog only for unknown names.** That covers `CREATE` on one node and `INSERT`
  on another. After `DROP` and `CREATE`, however, a distant node still knows the name, and would write
  to the dropped table. This was found by reading the code. Asking the voters before each write would
  add a mesh round trip to every write, so DDL pays instead: it runs an echo over all links before it
  returns.
- **Budgeting only operators.** A syntax tree is far larger than its text:

  | Rows in one `INSERT` | Text | Peak resident memory |
  | --- | --- | --- |
  | none | | 24 MiB |
  | 50,000 | 0.7 MB | 143 MiB |
  | 400,000 | 6.0 MB | 964 MiB |

  That is about 350 bytes for each byte that separates tokens, which a request now reserves before
  it is parsed. Results that a slow client has not read are reserved too.
- **Materializing every export.** The largest fragment, 60 million rows, exceeds the memory limit, so
  it could not have been backed up. A `COPY` of the local fragment now runs one segment at a time.
