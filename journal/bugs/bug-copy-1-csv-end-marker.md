# copy-1: A CSV `COPY` dropped a last value `\.`

- **Found by:** the independent client tester, a model.
- **Symptom:** Without a final line break, PostgreSQL 15 stores that row.
- **Cause:** The end marker did not need its line break.
- **Fix:** In CSV it does.
- **Cost:** None.
- **Test:** `csv_end_marker_without_a_line_break_is_a_value`, which failed before the fix.
