# clients-5: client input was outside the memory limit

**Found by.** The independent clients tester, a model.

**Symptom.** A node with a limit of 128 MiB reached over 1 GiB.

**Cause.** Prepared statements, parameters and `COPY` messages reserved nothing.

**Fix.** They reserve an estimate, and so does each message of over 64 KiB as soon as its length arrives. `COPY` messages are
decoded in chunks of 1 MiB, and each field is charged after it is unescaped.

**Failed attempt.** An estimate from the raw chunk did not see separators or exponents that were written as escapes.

**Cost.** Each `COPY` field is scanned for the estimate. Not timed. A message that exceeds the free memory gets `53200`.

**Test.** The three `test_*_against_the_memory_limit` tests in `tests/operations/test_sessions.py`.
