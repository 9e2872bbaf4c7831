# writes-4: A rebuild of a table discarded concurrent writes

- **Found by:** The independent writes tester, a model.
- **Symptom:** A row that was acknowledged between the copy and the COMMIT was in no table.
- **Cause:** Nothing compared the dropped table with what the transaction had read.
- **Fix:** Pins report each fragment's row count and highest live row id. The commit locks the table, drains its homes and fails
  with 40001 if a pair differs. Renames and dropped columns are checked alike. Comparing times was rejected, because message
  delays would give false conflicts.
- **Cost:** A rebuild needs every home, and fails while the table has writers.
- **Test:** `concurrent_ddl::rebuild_fails_if_its_source_has_changed_on_any_home` in the engine, which failed before the fix.
