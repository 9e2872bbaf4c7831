# K12: a CSV round trip lost a row of NULLs

- **Found by:** an earlier review by a model.
- **Symptom:** `load` skipped the row with a warning, and `seed` without one.
- **Cause:** An export and a spreadsheet's padding have the same bytes. `COPY` must keep PostgreSQL's format, so the export cannot mark the row.
- **Fix:** Such a row is an error that names both options, if an export can have written it. Rows with CRLF or spaces, or below a title, are still skipped. Skipped
  lines above the header now get a warning. An exact first line is no longer skipped for a value that names more columns under another delimiter.
- **Cost:** A spreadsheet with LF and padding rows, or a single nullable column with a blank line, needs `--skip-empty-rows`.
- **Tests:** `row_of_nulls_in_an_export_is_not_skipped`, `exported_value_that_names_more_columns_is_not_taken_for_the_header`.
