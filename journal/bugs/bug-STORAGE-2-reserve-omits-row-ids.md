# STORAGE-2: no statement freed a full disk after a scattered `DELETE`

Found by the independent storage tester, a model.

- **Symptom:** `TRUNCATE` and `DELETE` got `53100`, and `DROP TABLE` freed nothing.
- **Cause:** The reserve omitted the live row ids of rewritten segments, so the checkpoint did not fit, and the log error refused every write.
- **Fix:** The estimate is beside the image that it describes, and counts those ids, missing rows, and the ids that a `TRUNCATE` logs.
  A scattered deletion that does not fit is refused before it is logged. Reserving for every possible deletion was rejected: two bits
  a row can exceed the table.
- **Cost:** A larger reserve for tables with scattered deletions.
- **Test:** `deletion_frees_a_full_disk_after_a_scattered_deletion_was_compacted`, `scattered_deletion_that_does_not_fit_is_refused_and_blocks_no_other`.
