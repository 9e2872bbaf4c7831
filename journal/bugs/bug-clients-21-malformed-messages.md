# clients-21: a malformed message got no `08P01`

**Found by.** The independent clients tester, a model.

**Symptom.** The connection closed without an error, or part of a query ran.

**Cause.** `pgwire` tolerates missing terminators and trailing bytes, and its errors were treated as I/O errors.

**Fix.** `is_well_formed` checks each message's fields. An unknown type ends the session with `08P01`.

**Cost.** None.

**Test.** `test_unknown_message_type_is_reported` in `tests/operations/test_sessions.py`.
