# STORAGE-8: an unreadable sector kept the node from starting

Found by the independent storage tester, a model.

- **Symptom:** The process exited for `EIO` on a log or a catalog file.
- **Cause:** Only a wrong checksum counted as damage.
- **Fix:** Such a file counts as absent, so the log is damaged and the content is fetched. Other read errors still stop the start, because the file may be intact.
- **Cost:** The copy fetches all its rows again.
- **Test:** `node_starts_with_an_unreadable_sector_in_any_file`.
