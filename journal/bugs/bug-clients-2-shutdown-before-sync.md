# clients-2: a committed write got `57P01`

**Found by.** The independent clients tester, a model.

**Symptom.** SIGTERM during a write with parameters gave `57P01`, and the row was stored.

**Cause.** The connection stopped between `Execute` and `Sync`.

**Fix.** After an `Execute`, a shutdown waits for `Sync`, and a buffered message precedes a termination.

**Cost.** A client that sends no `Sync` delays the exit until the deadline of 3 s.

**Test.** `test_shutdown_answers_the_sync_of_a_committed_write` in `tests/operations/test_sessions.py`.
