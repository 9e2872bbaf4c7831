# loading-8: An interrupted split load printed no outcome

- **Found by:** the independent loading tester, a model.
- **Symptom:** After Ctrl-C the load looked as if it had changed nothing.
- **Cause:** Outcomes were printed after the last home ended.
- **Fix:** Each home prints a line before its `COMMIT` and its outcome at once. Unlike a signal handler, that also
  covers SIGKILL.
- **Cost:** Lines are in the order of completion.
- **Test:** `split_load_prints_each_outcome_before_the_last_home_ends`, which failed before the fix.
