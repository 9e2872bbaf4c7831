# loading-11: A named `RangeIndex` that the table lacks was dropped

- **Found by:** the independent loading tester, a model.
- **Symptom:** The load succeeded without the ids.
- **Cause:** The index bypassed `match_columns`.
- **Fix:** It is matched as a stored column is.
- **Cost:** Such a file needs `--ignore-extra-columns`.
- **Test:** `range_index_that_the_table_lacks_is_an_extra_column`, which failed before the fix.
