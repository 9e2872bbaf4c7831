# The forced removal of a node that died in a commit was refused

- **Found by:** The second independent core tester, a model.
- **Symptom:** `40001`, and the transaction's locks stayed, although the manual named a removal as the remedy.
- **Cause:** `BeginRemoval` would make the prepared transaction fail, which the catalog forbids.
- **Fix:** A dead node is declared lost before its forced removal, which usually ends the transaction. That was the whole first fix, but a
  declaration with a possible loss leaves the outcome open. The removal now waits 2 s for the replicas, and then aborts the transaction.
- **Regression:** That abort could [split a transaction](bug-failed-removal-splits-transaction.md), and was replaced.
- **Test:** `ddl_conflicts::forced_removal_ends_the_undecided_transaction_of_its_node`, which failed before the fix.
- **Cost:** Such a removal waits up to 2 s.
