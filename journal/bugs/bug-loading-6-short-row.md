# loading-6: `--ignore-extra-columns` accepted a short row

- **Found by:** the independent loading tester, a model.
- **Symptom:** A truncated number, or the next column's value, was stored.
- **Cause:** Only loaded fields were counted.
- **Fix:** A row needs every named field of the header, and each unnamed one that an earlier row had.
- **Cost:** Ragged files are refused.
- **Test:** `short_row_is_an_error_even_if_its_last_columns_are_not_loaded`, which failed before the fix.
