# loading-5: A partition of a Delta Lake, Hudi or Iceberg table loaded obsolete files

- **Found by:** the independent loading tester, a model.
- **Symptom:** Each updated row was loaded in both versions.
- **Cause:** Only the argument and its descendants were searched for the table's marker.
- **Fix:** The ancestors of each Parquet file's canonical path are searched too.
- **Cost:** A single file of such a table must be copied out of it.
- **Test:** `part_of_a_table_with_obsolete_files_is_refused`, which failed before the fix.
