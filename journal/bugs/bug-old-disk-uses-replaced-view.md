# A node on an older disk uses a replaced view that reads no table

Found by an independent tester of variants of earlier bugs, a model.

- **Symptom:** `INSERT INTO bills SELECT 100 * rate FROM tariffs` stored the rate of the replaced `VALUES` list.
- **Cause:** views were compared with the current catalog only after a fragment was pinned.
- **Fix:** a plan with a view and no fragment waits until its node has reconciled or reached the voters, and then compares the views.
- **Test:** `node_with_an_old_disk_does_not_use_a_replaced_view_of_constants`.
- **Cost:** a restarted node that reaches neither its replicas nor the voters refuses such a statement with `57P03`.
