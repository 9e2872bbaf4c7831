# REPEATABLE READ read several snapshots

- **Found by:** The independent protocol tester, a model.
- **Symptom:** Two `INSERT`s into a temporary table saw a transfer between them, so balances totalled 200 instead of 100. 7d8482e refused
  such writes.
- **Cause:** Only queries and exports counted their snapshot.
- **Fix:** The three functions that take a snapshot count it.
- **Cost:** None.
- **Test:** `transactions::repeatable_read_counts_every_statement_that_reads_a_table` in the engine, which failed before the fix.
