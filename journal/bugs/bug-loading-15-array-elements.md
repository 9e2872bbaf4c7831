# loading-15: Array elements skipped the checks for ambiguous values

- **Found by:** the independent loading tester, a model.
- **Symptom:** `{5}` became five seconds, and `{05:00+02}` lost its offset.
- **Cause:** Only arrays of dates and timestamps were split.
- **Fix:** Arrays of times and intervals are split too. `1 day 5` and `5 ago` also lack a unit.
- **Cost:** None.
- **Test:** `array_elements_get_the_checks_of_scalars`, which failed before the fix.
