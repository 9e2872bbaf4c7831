# clients-18: a session hung after two oversized `COPY` messages

**Found by.** The independent clients tester, a model.

**Symptom.** The next query got no reply.

**Cause.** The second message was an error that waited for `Sync`.

**Fix.** `CopyData` outside a `COPY` is ignored at any size.

**Cost.** None.

**Test.** `test_oversized_remainder_of_a_failed_copy_is_ignored` in `tests/operations/test_sessions.py`.
