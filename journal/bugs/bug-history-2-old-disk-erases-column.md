# history-2: An UPDATE on a home with an old disk erased a later column

- **Found by:** The independent history tester, a model.
- **Symptom:** The statement was bound before the home had caught up, and set the column to NULL in every row.
- **Cause:** The binding was not validated after the wait for the pin.
- **Fix:** That of [writes-1](bug-writes-1-update-erases-column.md). The statement is bound again.
- **Cost:** None beyond that fix.
- **Test:** `concurrent_ddl::update_on_a_home_with_an_old_disk_keeps_a_later_column` in the engine, which failed before the fix.
