# clients-7: the log omitted `COPY`, `Parse` and `Sync`

**Found by.** The independent clients tester, a model.

**Symptom.** Their refusals and long durations left no line.

**Cause.** Only `try_command` logged.

**Fix.** Every step ends in `record_outcome`.

**Cost.** None.

**Test.** `test_log_has_refusals_of_parse_and_copy` in `tests/operations/test_sessions.py`.
