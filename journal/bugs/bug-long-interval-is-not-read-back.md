# An interval of 2^31 hours is exported, but not read back

Found by the independent clients tester, a model.

- **Symptom:** `COPY FROM` refused `2147483648:00:00` with `22015`.
- **Cause:** hours were parsed as a signed 32-bit integer.
- **Fix:** they are parsed up to the range of an interval.
- **Test:** `longest_exported_interval_is_loaded`.
- **Cost:** none.
