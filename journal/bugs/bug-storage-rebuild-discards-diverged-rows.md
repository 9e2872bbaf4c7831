# A rebuild after a forced recovery discarded the rows of a returning disk

- **Found by:** an independent tester of the operator's tools, a model, from the code.
- **Cause:** A returning disk keeps no rows of a dropped table. A rebuild drops its source, and its copy lacks the missing writes.
- **Fix:** A transaction that copies a fragment with a possible loss and drops its table is refused, until the loss ends or is acknowledged. Keeping
  the rows instead would need the definitions of dropped tables, which the catalog does not have.
- **Cost:** That refusal. A copy and a `DROP` in separate transactions have [their own fix](bug-drop-discards-rows-of-returning-disk.md).
- **Test:** `rebuild_is_refused_while_a_returning_disk_may_have_rows_of_its_table`.
