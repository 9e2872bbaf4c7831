# loading-3: A whole Parquet float became another integer

- **Found by:** the independent loading tester, a model.
- **Symptom:** The `FLOAT` 1073741824 was stored as 1073741800.
- **Cause:** The conversion used the float's shortest text, padded with zeros.
- **Fix:** `format_float` writes every digit of a whole number. A `FLOAT` list element is widened as a scalar is.
- **Cost:** None.
- **Test:** `whole_float_keeps_its_value`, which failed before the fix.
