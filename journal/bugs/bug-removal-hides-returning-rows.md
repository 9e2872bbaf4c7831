# An unforced removal hid the rows of a disk that returned later

- **Found by:** The independent tester of the operator's tools, a model.
- **Symptom:** After a forced recovery, the replaced home was emptied and removed without `--force`. That ended the warnings, and the
  acknowledged rows on its returning replica reached no table.
- **Cause:** The removal checked only the rows that the home had. The advice also listed diverged tables only for current nodes.
- **Fix:** The removal is refused until the disks return or the loss is acknowledged. The advice covers removed homes.
- **Cost:** One more command before such a removal.
- **Test:** `forced_recovery::removal_is_refused_while_a_returning_disk_may_have_rows_of_its_node`, which failed before the fix.
