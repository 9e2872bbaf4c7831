# clients-17: the query log kept whole error messages

**Found by.** The independent clients tester, a model.

**Symptom.** 70 failed casts of 10 MB held 724 MiB.

**Cause.** A message quotes its whole input.

**Fix.** The logs keep 16,384 characters.

**Cost.** None.

**Test.** `requests::query_log_has_neither_quoted_passwords_nor_long_messages` in `crates/engine`, which failed before
the fix.
