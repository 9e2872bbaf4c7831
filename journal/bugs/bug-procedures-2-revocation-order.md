# Key revocation in the documented order left a neighbour unready

- **Found by:** The independent procedures tester, a model.
- **Symptom:** The last restarted neighbour refused writes until the revoked node had restarted.
- **Cause:** The manual restarted the neighbours first, which cuts off a node that still has its old key. A restarted home must
  poll every listed replica, because its own disk may be old.
- **Fix:** A node reads its key files every 2 s, and its links use a new key of the same authority at once. So any order works once the files
  are copied. A first fix only changed the manual's order. Letting the home skip a replica was rejected, since that could lose acknowledged writes.
- **Cost and limits:** Four small reads every 2 s. Clients get the new certificate, and the node the revocation list, at its restart.
- **Test:** `a_running_node_connects_with_the_key_that_replaces_its_revoked_one`.
