# A leftover `accept-data-loss` file accepted a later loss

Suspected from reading by the independent procedures tester, and reproduced on 7d8482e by the independent operations tester, both models.

- **Symptom:** The file was created on a healthy home. Later the logs of a leaf and of its only replica were corrupted. `count(*)` was 9 of 20
  rows, with no notice.
- **Cause:** Only a starting home read the file, so it stayed, also in backups, and accepted the next loss.
- **Fix:** A reconciled home removes the file within a second. A starting home removes it unless its directory has no log, or its log already
  shows a loss. So an operator can still stop a refusing node, create the file and start the node.
- **Cost:** One failed `open` a second.
- **Test:** `acceptance_file_that_precedes_a_loss_does_not_accept_it`.
