# writes-14: a single statement that read another node failed with `40001`

**Found by.** The independent writes tester, a model.

**Symptom.** With four clients, 45% of the updates of one row failed if their subquery read another node.

**Cause.** A query of other nodes released the retry locks, so all five attempts were optimistic.

**Fix.** A retry waits for unconfirmed entries and keeps its locks for 3 s of its query. A longer query releases them
and can still get `40001`; otherwise an unreachable node would block the table's writers. A retry that read unconfirmed
rows also returns a data error only after their confirmation.

**Cost.** A retry blocks the table's conflicting writers for up to 3 s more.

**Test.** `key_checks::single_statement_that_reads_another_node_is_retried_until_it_succeeds` in `crates/engine`, which
failed before the fix.
