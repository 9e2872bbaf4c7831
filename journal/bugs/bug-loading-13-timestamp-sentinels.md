# loading-13: A nanosecond `-infinity` became 1677-09-21

- **Found by:** the independent loading tester, a model.
- **Symptom:** So did `NaT` from pandas.
- **Cause:** Sentinels were recognized only in microseconds.
- **Fix:** Every unit has the infinities. `NaT` in a nanosecond timestamp or in a duration is an error.
- **Cost:** None.
- **Test:** `sentinel_of_a_timestamp_is_never_a_finite_time`, which failed before the fix.
