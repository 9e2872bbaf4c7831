# Key revocation in the documented order left a neighbour unready

- **Found by:** The independent procedures tester, a model.
- **Symptom:** The last restarted neighbour refused writes until the revoked node had restarted.
- **Cause:** The manual restarted the neighbours first, which cuts off a node that still has its old key. A restarted home must
  poll every listed replica, because its own disk may be old.
- **Fix:** The manual and the command restart the revoked node first. Its neighbours accept the new key before they have the
  revocation list, so no link is refused. Letting the home skip a replica was rejected, since that could lose acknowledged writes.
- **Cost and limits:** In the old order the neighbour still waits for the revoked node.
- **Test:** `procedures_revocation_stops_queries.py`, with the new order. The original script uses the old order, and still fails.
