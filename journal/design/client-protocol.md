# The PostgreSQL front end

## Message flow

`pgwire` has handler traits that run the whole protocol. They were read and not used, for three
reasons:

- They send `CommandComplete` before `Sync`, which is where an implicit transaction commits. A client
  that trusts the command tag would see a write acknowledged before it is replicated. Our loop
  commits first whenever the `Sync` has already arrived.
- They cancel by dropping the handler's future. A cancelled commit must instead answer `40003`.
- They accept messages of 1 GiB and replace invalid UTF-8 in SQL text silently.

So the project uses the library's codecs, TLS negotiation and SCRAM, under its own loop.

## Introspection queries

The queries of psql 15, psycopg 3.3, SQLAlchemy 2.1 and JDBC 42.5 were recorded from a PostgreSQL
server's log, by running the client tests against it.

| Option | Verdict |
| --- | --- |
| Recognize each query and compute its result in Rust | Every filter and parameter must be parsed again, for every client version. Not built. |
| Implement `regclass`, `json` and record types | Much SQL that no grid query needs. Not built. |
| Views over a few in-memory tables, and rewrite only the unsupported fragments | Chosen. A client's filters and parameters pass through the normal binder. |

On the first run, 16 of the 18 client tests passed; the other two needed one more setting. The rules
match the text of those client versions, so a new version can fail with an error.

## CSV

The `csv` crate does not say whether a field was quoted, so it cannot tell `""` from NULL. `COPY` and
the file reader share one splitter instead. The header is found from the table's column names, which
also gives the delimiter and skips titles, with no statistical guess.

Of 71 generated spellings of one file, one was misread: a spreadsheet's total row loaded as data when
the first column was text. It is now an error. An extra column is rejected unless an option allows
it, because a misspelled header would otherwise lose a column.
