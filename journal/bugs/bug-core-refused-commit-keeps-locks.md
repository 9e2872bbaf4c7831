# A refused commit kept its locks while its node could not write

- **Found by:** The independent core tester, a model.
- **Symptom:** After DDL with rows failed on a node with an unwritable log, the altered table was refused on all nodes without a bound.
- **Cause:** The node learned the outcome of its own transaction only by a write to its log.
- **Fix:** The commit checks that the node is writable before it takes a lock, and the process remembers a transaction that ended before it
  logged its rows.
- **Limit:** A node that restarts during the commit still needs its log to decide.
- **Cost:** One more acquisition of the write lock for each transaction with DDL and rows.
- **Test:** `ddl_recovery::transaction_of_a_node_that_cannot_write_leaves_no_lock` in the engine, which failed before the fix.
