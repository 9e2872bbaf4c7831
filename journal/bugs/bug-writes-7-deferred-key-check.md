# writes-7: a request of several statements read its duplicate keys

**Found by.** The independent writes tester, a model.

**Symptom.** A request inserted an existing key, summed the table, deleted its rows and committed a doubled sum.

**Cause.** Keys were checked at the statement only inside `BEGIN`, and the store checks only the rows that survive.

**Fix.** The check is deferred only if the statement is the whole transaction. A routed step tells its home the same in
`is_in_block`. Rows that follow the first 16 MiB of a `COPY` are still checked at the commit; no statement can read
them.

**Cost.** Each keyed `INSERT` of a request or pipeline pins the fragment, as in a block. Not timed.

**Test.** `key_checks::duplicate_key_fails_its_statement_in_a_request_of_several` in `crates/engine`, which failed
before the fix.
