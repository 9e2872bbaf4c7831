# clients-15: a cancellation was lost

**Found by.** The independent clients tester, a model.

**Symptom.** A cancelled request of 90,000 insertions committed, and `statement_timeout` did not cover `Parse`.

**Cause.** Each statement replaced the cancellation token, and parsing did not await it.

**Fix.** The token is replaced when a request begins or after `Flush`. Parsing, binding, decoding and exports await it.
Sending a finished result is not interrupted, because its request has committed.

**Cost.** None.

**Test.** `requests::cancellation_between_two_statements_ends_their_request` in `crates/engine`, which failed before the
fix.
