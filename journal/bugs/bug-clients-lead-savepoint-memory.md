# clients-lead: savepoints were outside the memory limit

**Found by.** The independent clients tester, a model, by reading.

**Symptom.** None was observed.

**Cause.** Each savepoint keeps its own list of inserted batches and its own set of deleted rows.

**Fix.** A savepoint reserves both. Rows stay shared, because a transaction with a savepoint does not spill.

**Cost.** `SAVEPOINT` can get `53200`.

**Test.** `requests::savepoints_count_against_the_memory_limit` in `crates/engine`.
