# writes-10: Concurrent replacements of a table merged their rows

- **Found by:** The independent writes tester, a model.
- **Symptom:** Two jobs that dropped and recreated a report both succeeded, and its sum doubled.
- **Cause:** The commit found the new table's id by name, after its DDL had committed.
- **Fix:** Preparing reserves the ids, and the rows are written before the table gets its name. See
  [atomic-ddl.md](../design/atomic-ddl.md).
- **Cost:** One more catalog change.
- **Test:** `concurrent_ddl::concurrent_replacements_of_a_table_do_not_merge_their_rows` in the engine, which failed before the
  fix.
