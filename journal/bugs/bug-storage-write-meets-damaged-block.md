# A write that read a damaged block failed with `XX001`

Found by the independent storage tester, a model, in its runs with file faults.

- **Symptom:** The write failed although a replica had the block. Queries were retried.
- **Cause:** Only the retry policy of queries knew that error.
- **Fix:** A write reports `40001`, so a single statement is repeated after the rows were fetched, and a client repeats a longer transaction.
- **Cost:** None.
- **Test:** `write_that_reads_a_damaged_block_is_repeated_on_a_valid_copy`.
