# loading-14: A file that was loaded alone lost a partition column

- **Found by:** the independent loading tester, a model.
- **Symptom:** `year=2025/batch1/part-0.csv` gave a NULL year.
- **Cause:** The search ended at the first ancestor without `=`, or at `..`.
- **Fix:** `..` is resolved first. A `column=value` directory beyond a plain one may be unrelated, so it gives an error
  if it names a missing column.
- **Cost:** Such a file loads only through that directory.
- **Test:** `partition_column_above_the_argument_is_never_omitted`, which failed before the fix.
