# A routed DELETE committed and dropped its RETURNING rows

- **Found by:** The independent protocol tester, a model.
- **Symptom:** A result of 100 MB gave `40003`, and the rows were deleted.
- **Cause:** The home committed before it encoded a reply that exceeded the message limit.
- **Fix:** The home checks the size before the commit, and fails with `54000`.
- **Cost:** A result above about 31 MiB is encoded twice.
- **Test:** `routed_writes::result_above_the_message_limit_is_refused_before_the_commit` in the engine, which failed before the fix.
