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
- **A first run included index builds.** At 20,000 rows the worst ratio was 29, with the query itself
  taking 15 rounds. `EXPLAIN` now builds the indexes first, and its time is reported separately.
- **Memory.** Eight reference processes at 60 million rows, beside two smaller seeds, exhausted 128 GiB.
  They now cache fewer and narrower arrays.

## Known bias

The reference is strict in some ways: it charges keys their entropy, sends no dangling key, and factorizes
windows over exploding joins. It is lenient in others: it never stops early, uses one direction of a cut
for a message, and does not reconnect tables that share a key.
