# A resumed or cut-off node accepted old passwords (partly open)

- **Found by:** Earlier reviews by models; it was a documented exception.
- **Symptom:** A password that had just been replaced logged in on a node that resumed from a pause.
- **Cause:** Logins read the local catalog at once.
- **Fix:** A node notices its start, a gap of 1 s in its clock, and the loss of the voters. The next login then reads the catalog
  version from the voters, if a majority is reachable. A read at every login was rejected for its round trip.
- **Cost and limits:** That login waits up to 2 s for links and 5 s for the voters. A node that stays cut off must keep working,
  and keeps its roles. Open sessions get the change by the flood.
- **Test:** `a_resumed_node_learns_of_a_dropped_role_before_a_login`.
  SQL logins got the same call later; `test_resumed_node_refuses_a_replaced_password` failed without it.
- **The warning:** A check of every kind of restriction, alone and in blocks with and without rows, found that `ALTER ROLE ... SET` and
  `RESET` named no node. Lost and unstarted nodes, which can accept logins, were left out too. Both are fixed, and
  `access_changes::every_restriction_names_the_nodes_that_lack_it` failed before.
- **Why the rest cannot be fixed:** The argument of [K21](bug-K21-cut-off-node-keeps-definitions.md) applies, with a collector's login and
  `INSERT` as the statement that must succeed. Refusing the revocation instead would leave the role its access on every node.
- **Later:** That argument covers only logins and inserts. [Leases](../design/role-leases.md) now limit the rest.
