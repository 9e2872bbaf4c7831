# The loader misreads compact intervals, ranges and zones

Found by an independent tester of variants of earlier bugs, a model.

- **Symptom:** `1h30` loaded as 01:00:30, `0800-0815` as 16:15, and `CET1` as west of UTC.
- **Cause:** the checks for those ambiguities needed a space, a colon or a sign.
- **Fix:** they also refuse the compact spellings.
- **Test:** `compact_spellings_of_ambiguous_times_are_errors`.
- **Cost:** such files are refused.
