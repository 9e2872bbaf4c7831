# clients-16: a duplicate key in `executemany` broke psycopg's connection

**Found by.** The independent clients tester, a model.

**Symptom.** 7 of 30 batches ended with an `OperationalError` without a SQLSTATE.

**Cause.** That of [writes-7](bug-writes-7-deferred-key-check.md): the error came at `Sync`, where psycopg mishandles
it.

**Fix.** That of writes-7.

**Cost.** That of writes-7.

**Test.** `key_checks::duplicate_key_fails_its_statement_in_a_request_of_several` in `crates/engine`, which failed
before the fix.
