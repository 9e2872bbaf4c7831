# A benchmark that cannot be tuned to

## Problem

The reference mix ran near its floor while ordinary joins at full size were refused. Its 39 shapes were
known to the planner's authors, so it measured only what had been built for it.

## The reference time

The reference must come from the data, and cost little more than running the query.

| Option | Result |
| --- | --- |
| Count every candidate message in DuckDB | Not built. A search of 25 queries evaluated 226 distinct key messages, and an unreduced message with carried columns can be as large as the join. |
| Estimate messages from samples | Not built. It would repeat the planner's errors on skewed keys, which are what the benchmark should expose. |
| Count keys with bitmaps, and count carried columns in DuckDB only for the best walk so far | Chosen. 0.27 s of CPU time a query at 500,000 rows, of which DuckDB's answer and counts take a third. |

DuckDB's copy of each table has the ordinal of every key, so text, sparse and composite keys all index a
bitmap. The SQL that counts a message is also the factorized rewrite. A test compares that rewrite with
the written query on over 150 drawn shapes.

## Wrong guesses

- **Filters were too selective.** At first 90% of the queries had a filter that could keep one row. Release
  0.1.0 then had a median ratio of 1.37 on 640 nodes at 10 million rows, and DuckDB needed 0.1 s for only 4
  of 24 queries. Now half of the queries have such a filter, and every fourth seed pins all tables.
- **One join tree was not enough.** A triangle had a reference time of 7.1 s, and release 0.1.0 answered it
  in 1.0 s. The search had always opened the cycle at the edge that the text named last. It now tries each edge.
- **Index builds were taken for noise.** At 20,000 rows the worst ratio was 29, with the query itself
  taking 15 rounds, so we put an `EXPLAIN` before each first run. That hid a wait that every user has; see below.
- **Memory.** Eight reference processes at 60 million rows, beside two smaller seeds, exhausted 128 GiB.
  They now cache fewer and narrower arrays.

## True first runs

`EXPLAIN` built each query's indexes, and `cluster up` ran `ANALYZE`. The driver now seeds and starts the nodes itself,
runs neither, and writes new join values throughout. It also draws analysts' idioms and equivalent forms. The draws
changed too, so the rows below differ in more than the method. All are `d0c88f3`, and single runs.

| Generator | First runs above 3x their reference time | Forms above 1.5x plus 0.2 s of the fastest |
| --- | --- | --- |
| Before, six seeds of 10 million rows | 28 of 300 | |
| Seed 9301, 16 nodes, 2 million rows, no `REFERENCES` | 21 of 50 | 7 of 147 |
| Seed 9302, the same with 32 tables and `REFERENCES` | 11 of 50 | 7 of 150 |
| Seed 9303, 64 nodes of 2 million rows each | 8 of 50 | 13 of 150 |

| Writes that change no expected answer | Result |
| --- | --- |
| Compute each answer for the snapshot that the query read | Not built. The query would have to return its snapshot, which changes its plan. |
| Exclude the written rows by a predicate on every table | Not built. Zone maps would hide every new key from the join. |
| Give written rows only new keys, and exclude them on one table | Chosen. The other tables' new keys reach the join. No write adds a holder to an initial key. |

| 2 million rows on each of 640 nodes | Result |
| --- | --- |
| 1.3 billion distinct rows | Not built. One reference process needs 20 GiB at 60 million rows. |
| Add old rows that every query filters out | Not built. Zone maps would skip them. |
| Store each fact row many times, and weight DuckDB's rows | Chosen. Scans and join sizes are real, but the keys are those of the smaller table, and DuckDB's time is extrapolated. |

## Known bias

The reference is strict in some ways: it charges keys their entropy, sends no dangling key, and factorizes
windows over exploding joins. It is lenient in others: it never stops early, uses one direction of a cut
for a message, and does not reconnect tables that share a key. For a full join it is strict, because it does not merge the
totals of a key that only one table has.
