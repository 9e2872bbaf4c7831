# Row expiry fails every restore that takes over a minute

Found by the independent operations tester, a model.

- **Symptom:** `cutwise restore` of a table with a retention uploaded all rows, and then failed with `40001`.
- **Cause:** the expiry deleted rows that the open transaction had deleted too.
- **Fix:** a transaction that deletes all rows of a fragment suspends its expiry.
- **Test:** `expiry_waits_for_a_replacement_of_the_fragment`.
- **Cost:** an idle transaction of that kind postpones the expiry of its table, which is logged.
- **Regression (open, no test):** the independent tester of this fix, a model, noticed that a retried replacement takes the deletion lock before the expiry lock, and the expiry takes them in the other order. `begin_replacement` should skip the suspension under retry locks. The fix stays, because every long restore failed without it.
