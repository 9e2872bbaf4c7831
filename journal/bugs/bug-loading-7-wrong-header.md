# loading-7: A title or a row was taken for the header

- **Found by:** the independent loading tester, a model.
- **Symptom:** Below `Station:,all,Status:,all`, the header was loaded as data, from the wrong fields.
- **Cause:** The earlier line won a tie, one column counted repeatedly, and an empty name matched `#`.
- **Fix:** `find_header` counts distinct columns, ranks a line of labels and values last, and refuses a tie unless line
  1 has only exact column names. Preferring the exact spelling on any line was rejected: the row `value,5` would beat
  the header `Kind,Value`.
- **Cost:** A file with two equally likely headers is refused.
- **Test:** `title_or_row_that_names_columns_is_not_the_header`, which failed before the fix.
