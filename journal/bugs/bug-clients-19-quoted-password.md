# clients-19: the log showed a password whose keyword was in a string

**Found by.** The independent clients tester, a model.

**Symptom.** `SELECT format('... PASSWORD %L', 'secret')` was logged whole.

**Cause.** Only keyword tokens were searched, and the log did not redact the error.

**Fix.** The text is searched, and cut at its first literal or after the keyword. Both logs get the same redacted error.

**Cost.** Harmless statements with the word are cut too, unless it ends their only literal.

**Test.** `requests::query_log_has_neither_quoted_passwords_nor_long_messages` in `crates/engine`, which failed before
the fix.
