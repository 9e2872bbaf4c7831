# A large `INSERT ... SELECT` stores its rows twice

Found by the independent clients tester, a model.

- **Symptom:** the tag said 300,000 rows, and the table had 600,000. It is a regression of bug-fence-blocks-pruning-and-reduction.md, and was in no release.
- **Cause:** the second run, with fences, restored the transaction's writes but kept its bulk loads.
- **Fix:** every restart of a statement discards both.
- **Test:** `rows_that_spill_before_a_fence_is_needed_are_stored_once`. The tester's script failed without the fix.
- **Cost:** none.
