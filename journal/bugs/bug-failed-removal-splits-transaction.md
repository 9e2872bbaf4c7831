# A forced removal that failed split a transaction

- **Found by:** A lead from reading the code, which the fixer, a model, reproduced on a simulated cluster.
- **Symptom:** A lost home had an undecided transaction with `ADD COLUMN` and an `UPDATE`. Its forced removal was interrupted, and its disk returned.
  The `UPDATE` took effect without the column, so the values that it had moved there were gone.
- **Cause:** The removal [aborted the transaction](bug-core2-prepared-transaction-blocks-removal.md) in a change of its own, before the change that discards the rows.
- **Fix:** Only the change of the topology ends such a transaction. The catalog cannot mark its coordinator as leaving, which the first attempt
  overlooked, so that change requires the unchanged seal instead.
- **Test:** `forced_removal_that_fails_leaves_a_migration_undecided`. Its first form, which interrupted the removal, failed before the fix.
- **Cost:** The undecided transaction keeps its locks until the removal commits.
