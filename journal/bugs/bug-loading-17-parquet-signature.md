# loading-17: A CSV file that starts with `PAR1` was refused

- **Found by:** the independent loading tester, a model.
- **Symptom:** The error was a corrupt Parquet footer.
- **Cause:** Only the first four bytes were checked.
- **Fix:** Both signatures and the footer's length are checked.
- **Cost:** A truncated Parquet file without its extension gets a CSV error.
- **Test:** `csv_may_start_and_end_with_the_parquet_signature`, which failed before the fix.
