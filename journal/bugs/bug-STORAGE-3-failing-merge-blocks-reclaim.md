# STORAGE-3: a merge that did not fit kept `DROP TABLE` from freeing space

Found by the independent storage tester, a model.

- **Symptom:** 30 s after the drop of 16 MB, a load still got `53100`.
- **Cause:** The compactor always chose the work of the lowest table id, which kept failing.
- **Fix:** Dropped tables come first, and a failed merge postpones only the merges of its table. The rewrite of one segment may use the reserve.
- **Cost:** None.
- **Test:** `merge_that_does_not_fit_blocks_no_later_table`.
