# Removing silent differences from PostgreSQL

## Problem

The interface allows an error where we differ from PostgreSQL, but never another value. Our documents
listed several differences as caveats, and a reading of the code found more that they did not list.

## Session time zones

A zone in the startup packet got a notice and UTC. JDBC always sends one, so `seen_at::date` was wrong
for part of each day for every Java client outside UTC.

| Option | Verdict |
| --- | --- |
| Refuse the connection | Locks out JDBC. |
| Refuse each operation that depends on the zone | Needs the same list of operations as implementing them. |
| Send the zone with the job, and read it during evaluation | Every cache keyed by an expression would need the zone too, and one omission is a wrong answer. |
| Put the zone into the expression (chosen) | Caches and other nodes need no change. |

The resolver replaces a dependent call with a `Zoned` function whose last argument is the zone's name.
It is a separate function so that rewrites do not recognize it. That matters: segment pruning treats
casts between timestamps as monotonic, and in a zone they are not, because the skipped 02:30 becomes
03:30 while 03:00 stays. Pruning is restored for a comparison with a constant that is over two days
from any change of offset, by converting the constant instead. We did not measure the speed of zoned
functions; UTC sessions keep their plans.

The rules were read from each machine's `tzdata`, so two nodes could have grouped one instant into
different days. They are now compiled in. That showed a difference between data sets: Debian gives
Oslo its own local mean time, and IANA's default data gives it Berlin's, an hour off in July 1960.
We first documented that and moved the test to Berlin, which only hid a wrong value. Such times are
now refused in the 115 affected names, and the test uses both zones. Because a zoned function can
then fail, most of them run after joins in those zones.

Views and defaults are stored as text, so a literal would have followed the reader's zone. A view now
records its creator's zone, and a default is stored with an offset.

## The other values

| Difference | Decision |
| --- | --- |
| `*` in a view saw later columns | Expanding `*` in the text would have missed `NATURAL JOIN` and names that a new column captures. A view records the width of each relation instead. |
| `GROUP BY` a key that two nodes hold gave two groups | Each dependent column becomes a minimum and a maximum, which must agree. A window count over the groups would have needed another exchange. |
| Overflow on a row that a join discards | Forbidding early arithmetic would lose eager aggregation of every integer product. The query runs again without it, only after an overflow. |
| `cbrt` was up to 3 units off | Rust links its own `cbrt` ahead of the C library's, so we look the symbol up with `dlsym`. |
| Capture groups preferred earlier alternatives | Refusing ambiguous matches would have refused `(.*)-(.*)`. The match is now divided by PostgreSQL's rules. Of 4,000 random patterns on 5 texts each, 24 differed, and those that we read had `{0}`; after that fix, 0 of 10,000. |
| `cutwise_node = 'x'` gave no rows on a node that had not learned of `x` | An unknown name is confirmed with the catalog's voters, or the query is refused. |

Drawing a zone for each call also changed the other draws of the expression test, which found that
`power(10000, 3.5)` had one decimal place too few: PostgreSQL estimates the scale to 8 digits.

That test draws from lists of plausible arguments. Strings assembled at random from tokens, 4,000 to
12,000 for each of 15 kinds of input, found what those lists could not:

| Input | Fault |
| --- | --- |
| `a ~ b \|\| c` | Grouped to the right; now refused |
| `'_' ~* '[A-z]'` | Case folding moved the ends of the range |
| `to_date('024', 'YY')`, and the sign of `TZH` after a separator | Year 24; the opposite offset |
| The suffixes `SP` and `TH`, a lone `FM`, and `,.` in `to_char` | Other text |
| A vertical tab in an array literal | Kept in the element |
| `ln` just above e^10 | One decimal place too few |
| `'1:30 0.5 days'::interval` | PostgreSQL drops the half day; now refused |

## Protocol and formats

`tests/clients/test_protocol.py` sends the same raw messages to PostgreSQL and to a node. The worst
findings were:

- A second `Execute` of an `INSERT` portal answered `INSERT 0 1` and wrote nothing.
- A prepared `INSERT ... RETURNING *` whose table had gained a column committed and then reported an
  error.
- A verifier from psql's `\password` was stored as if it were the password.
- `COPY` split a row at a lone carriage return, ignored `QUOTE` in text format, and read a binary
  array as the column's type whatever its own.

Of 74 respellings of a CSV file, one was misread: with every field quoted, NULL became the empty
string. That is ambiguous, so it is now an error that names an option. None of 22 respellings of a
topology was misread. 600 Parquet files with one random byte changed caused no panic.

## Access

A leaked key could only be locked out by renaming its node. A list of revoked keys in the catalog
would spread by itself, but any read-write role or compromised node could edit it, and SQL clients
could not use it. A standard revocation list is signed by the offline authority, and rustls and libpq
check it. Its cost is a restart of the node's neighbours.

PostgreSQL keeps sessions after a password change, and has `pg_terminate_backend` to end them. We have
no such function and cannot drop the last read-write role, so a session is tied to its verifier.

## Not added

Of 107 statements written to find gaps in everyday SQL, 58 are still refused, for missing types, DDL
and functions.

- `CREATE TABLE AS` would not be atomic: the catalog and the rows commit separately.
- `CHECK` and `UNIQUE` need a new field in the stored table definition.
- `CHAR(n)` keeps its padding through `CASE`, `UNION` and `LIKE` but ignores it in comparisons, so
  storing it as text would give other values.
