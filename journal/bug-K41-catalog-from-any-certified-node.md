# A node without a majority accepts a catalog from any certified node (open)

- **Found by:** Earlier reviews by models; it was a documented exception.
- **Symptom:** A certified node that claims the cluster's id replaces an isolated node's catalog, with its roles, through a topology probe.
- **Cause:** A node whose neighbours are all dead must learn of a new link from a node that it may never have heard of.
- **Considered:** Delivering only the link changes nothing, because the same node then floods its catalog over it. Accepting only known members
  does not exclude a node that was removed during the partition, and breaks a reconnection through an added node. Signatures of a majority of the
  voters need a chain through every change of voters, and fail after a forced recovery. None was built.
- **Test:** `known_bug_isolated_node_accepts_the_catalog_of_any_node_that_claims_its_cluster_id`, expected to fail.
