# Repeated text in a temporary table aborted its node

- **Found by:** The independent tester of the SQL fixes, a model.
- **Symptom:** A join with 50,000 temporary rows that share one text of 20 KB ended a node with a limit of 128 MiB.
- **Cause:** The reservation counted the text once, but the serialized plan has it for each row.
- **Fix:** The reservation counts each value.
- **Cost:** Such a query is refused with `53200` sooner.
- **Test:** `large_writes::repeated_text_of_a_temporary_table_counts_for_each_row`.
