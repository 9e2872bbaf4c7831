# loading-4: `GMT+02:00` before the year counted westwards

- **Found by:** the independent loading tester, a model.
- **Symptom:** Java's date format was shifted by four hours.
- **Cause:** `remove_offset_prefix` examined only the end of the text.
- **Fix:** It examines every sign that a digit follows.
- **Cost:** `CET+1` is refused at every position.
- **Test:** `prefixed_offset_counts_east_at_any_position`, which failed before the fix.
