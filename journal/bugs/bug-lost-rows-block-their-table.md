# Rows that no copy had blocked their table for ever

- **Found by:** The independent tester of the operator's tools, a model.
- **Symptom:** A bulk load had reached two disks, and both were lost. After `recover --force`, `restore` and `TRUNCATE` failed for ever with
  `57P03`. Later inserts were acknowledged and could never be read. Only `DROP TABLE` ended that. A segment that is damaged in all copies
  did the same.
- **Cause:** Nothing ever gave up on missing rows.
- **Fix:** A home whose fetches make no progress asks its neighbours, and then all reachable nodes, which ranges of ids they store. It logs
  the number of rows that none has. The existing file `accept-data-loss`, if it follows that report and a second search agrees, makes it log
  a deletion of those rows.
- **Rejected:** A `TRUNCATE` that needs no values. It would make `restore` work, but would also cost the intact rows and those acknowledged
  since.
- **Cost:** A new request between nodes. None on the path of queries or writes. A disk that returns after the acceptance does not offer
  those rows as diverged rows, since they count as deleted.
- **Test:** `lost_rows::accepted_loss_removes_only_the_rows_that_no_copy_has` in the store, which failed before the fix.
  `rows_on_an_unreachable_candidate_are_not_lost` guards the new deletion.
