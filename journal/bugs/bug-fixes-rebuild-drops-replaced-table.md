# A rebuild dropped a table that had replaced its source

- **Found by:** The independent tester of the fix of writes-4, a model.
- **Symptom:** Another client replaced the table between the copy and the `DROP`. The commit dropped the new table with its rows.
- **Cause:** Reads were matched by table id, and the name's definition was recorded only at the `DROP`. `ROLLBACK TO` also forgot reads.
- **Fix:** A read records the definitions of its tables and views, outside the savepoints. DDL on a name that has changed since gets `40001`.
- **Test:** `rebuild_fails_if_its_source_changed_after_the_copy`.
- **Cost:** Such a transaction gets `40001`, and must be retried.
