# TRUNCATE of two tables removed half of a transaction

- **Found by:** The independent core tester, a model.
- **Symptom:** Beside transactions that insert into both tables, `TRUNCATE a, b` kept a transaction's row in `a` and deleted its row in `b`.
- **Cause:** Each table was read from a snapshot of its own.
- **Fix:** All tables are read from one snapshot.
- **Cost:** The row ids of all tables are in memory at once.
- **Test:** `statement_races::truncate_of_two_tables_removes_all_or_none_of_a_transaction` in the engine, which failed before the fix.
