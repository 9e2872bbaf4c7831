# Answering clients' catalog queries

## Problem

psql, SQLAlchemy and the JDBC driver describe a table with queries that use `regclass`, records,
`json_build_object` and a dozen relations for objects that cutwise does not have. Version 0.1.0
recognized each query by a substring and rewrote its text with one of 23 regular expressions. They also
matched inside string literals: `SELECT count(*) FROM audit WHERE body = 'FROM pg_catalog.pg_trigger t\n'`
returned no row. Each new client version needed new rules.

## Options

| Option | For | Against |
| --- | --- | --- |
| Apply the rules only to parsed statements that read `pg_catalog` | A few lines | A user's own catalog query can still match a rule. Still one rule for each client version. |
| New variants of `DataType` | PostgreSQL's wire types | Their text output needs the catalog, which expressions on other nodes do not have. Storage, encoding and every kernel would gain types that no table uses. |
| `regclass` as a plain `BIGINT` | Comparisons need nothing | Output and `\|\|` print a number: a silent difference. |
| `regclass` as its name, converted by the binder | Output is right everywhere. A missed conversion compares text with an integer, which is an error. | Sorts by name, and is sent as `varchar`. |

The last was built; the others were rejected on paper. A first design recognized the types by their
syntax, but psql passes a `regclass` through `UNION ALL`, and JDBC a record through a subquery. The type
is therefore kept in the length of a `VARCHAR`, which survives both.

Functions are declared in `functions.sql` and inlined, and relations in `compatibility_views.sql`, so
most additions need no Rust. A function that reads the catalog becomes a lookup in two constant arrays.
Bodies with subqueries would be shorter, but would not work in `RETURNING` or `DEFAULT`.
