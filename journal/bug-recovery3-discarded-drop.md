# A node discarded inserts after a recovery had discarded a `DROP TABLE` (partly open)

- **Found by:** The third independent recovery tester, a model.
- **Symptom:** The returned node acknowledged inserts into the revived table and stored nothing. Reads of its fragment fail with `42P01`.
- **Cause:** Its fragment keeps the table's tombstone, which ignores rows.
- **Fix:** A write to a table that the catalog has and the fragment has freed is refused, with the remedy.
- **What remains:** The fragment stays refused. Clearing the tombstone needs a new kind of log entry, because each copy frees a table by itself. That was not built.
- **Tests:** `node_acknowledges_no_write_to_a_table_whose_drop_was_discarded`;
  `known_bug_fragment_of_a_table_whose_drop_was_discarded_stays_refused`, expected to fail.
