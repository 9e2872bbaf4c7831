# operations-10: A backup with a row of over 16 MiB could not be restored

- **Found by:** the independent operations tester, a model.
- **Symptom:** Only the restore failed.
- **Cause:** The row limit of `COPY FROM` did not apply to the backup.
- **Fix:** A binary row may have 64 MiB, so existing backups of such rows restore. A backup decodes its rows as a
  restore does, and fails on a larger one.
- **Cost:** The client decodes each row. Not timed. A fragment with a row of over 64 MiB has no backup.
- **Test:** `backup_succeeds_only_if_it_can_be_restored`, which failed before the fix.
