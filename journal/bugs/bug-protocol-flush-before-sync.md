# Flush before Sync disabled the retry of a statement

- **Found by:** The independent protocol tester, a model.
- **Symptom:** pg8000 got `40001` for 119 of 200 contended increments outside a block.
- **Cause:** A statement counted as the last of its transaction only if `Sync` was the very next message.
- **Fix:** Buffered `Flush` and `Close` messages are skipped. A `Sync` that arrives later is still not awaited, because a client may expect
  the statement to start without it.
- **Cost:** None.
- **Test:** `test_single_statement_is_retried_despite_a_step_before_sync` in `tests/clients`, which failed before the fix.
