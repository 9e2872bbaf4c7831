# clients-lead: escaped bytes and NUL in strings

**Found by.** The independent clients tester, a model.

**Symptom.** `E'\303\251'` was a syntax error, and `U&'\0000'` gave text with a NUL.

**Cause.** sqlparser rejects escaped bytes above 127 and surrogate pairs, and does not check Unicode strings for NUL.

**Fix.** `append_tokens` decodes a rejected string itself, and resumes the tokenizer after it, so the time stays linear.
A NUL is an error. `SET TIME ZONE INTERVAL` stays unsupported, but with `0A000` instead of `42601`.

**Cost.** None.

**Test.** `escape_strings.slt` in `crates/differential`, and `requests::invalid_escapes_and_zones_have_accurate_errors`
in `crates/engine`.
