# clients-5: client input was outside the memory limit

**Found by.** The independent clients tester, a model.

**Symptom.** A node with a limit of 128 MiB reached over 1 GiB.

**Cause.** Prepared statements, parameters and `COPY` messages reserved nothing.

**Fix.** They reserve an estimate, and `COPY` messages are decoded in chunks of 1 MiB. The estimate does not see
separators or exponents that a text `COPY` writes as octal or hexadecimal escapes.

**Cost.** Each `COPY` chunk is scanned for the estimate. Not timed.

**Test.** `test_client_input_counts_against_the_memory_limit` in `tests/operations/test_sessions.py`.
