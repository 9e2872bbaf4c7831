# STORAGE-10: one table without a source stopped the fetch of larger ones

Found by the independent storage tester, a model.

- **Symptom:** A replaced home refused writes to a table that a running replica had.
- **Cause:** The fetcher always asked for the table with the fewest missing rows.
- **Fix:** A table that no source supplies is skipped until the others are complete or have had 2 s. Each such table has its own search for distant sources.
- **Cost:** None.
- **Test:** `table_without_a_reachable_source_does_not_stop_the_fetch_of_a_larger_one`.
