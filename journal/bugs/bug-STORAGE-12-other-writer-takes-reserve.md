# STORAGE-12: another program took the released reserve

Found by the independent storage tester, a model.

- **Symptom:** Neither `TRUNCATE` nor `DROP TABLE` freed the disk.
- **Cause:** A full disk released the whole reserve at once, and no segment was removed without a checkpoint.
- **Fix:** The reserve is released only during a write that needs it. If a checkpoint still fails, the segments of dropped tables are removed without one, except
  those of entries that the log shows as unconfirmed: a start would discard all entries after such a one.
- **Cost:** On a full disk, an append that needs a new block becomes a checkpoint.
- **Test:** `dropped_table_is_freed_although_no_checkpoint_fits`, and `fill_disk` in the other tests of that file.
