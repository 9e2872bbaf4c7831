# A node discarded inserts after a recovery had discarded a `DROP TABLE`

- **Found by:** The third independent recovery tester, a model.
- **Symptom:** The returned node acknowledged inserts into the revived table and stored nothing. Reads of its fragment failed with `42P01`.
- **Cause:** Its fragment keeps the table's tombstone, which ignores rows.
- **First fix:** Writes to such a table were refused. The fragment stayed unreadable, and a replica with a tombstone still confirmed writes that it ignored.
- **Fix:** Under a catalog that the voters have confirmed, the home takes the table's live rows from a replica that has kept it, or else empties it
  with a log entry. A replica with a tombstone refuses entries until it has received a manifest. A replica that receives a tombstone
  for a table of its catalog saves its rows as diverged.
- **Cost:** One field in a candidate's report, in link protocol 16. No new kind of log entry was needed.
- **Test:** `copies_that_applied_a_discarded_drop_store_the_table_again`. Its first form failed with `42P01` before the fix.
- **Afterwards:** The rows still [left their table, without a warning](bug-discarded-drop-gives-no-warning.md).
