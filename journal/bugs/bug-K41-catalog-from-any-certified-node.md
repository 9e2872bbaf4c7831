# A node without a majority accepts a catalog from any certified node (narrowed)

- **Found by:** Earlier reviews by models; it was a documented exception.
- **Symptom:** A certified node that claims the cluster's id replaces an isolated node's catalog, with its roles, through a topology probe.
- **Cause:** A node whose neighbours are all dead must learn of a new link from a node that it may never have heard of.
- **Considered:** Delivering only the link changes nothing, because the same node then floods its catalog over it. Accepting only known members
  does not exclude a node that was removed during the partition, and breaks a reconnection through an added node. Signatures of a majority of the
  voters need a chain through every change of voters, and fail after a forced recovery.
- **Fix:** A probe's catalog must have this node's genesis, and keep the index of each of its nodes.
- **What remains, and why:** A key holder that forges a successor. Its bytes equal those of a node that was added during the partition, through
  which docs/recovery.md promises a reconnection. Promise 3 assumes that nodes do not lie.
- **Tests:** `isolated_node_refuses_an_unrelated_catalog_that_has_its_cluster_id`;
  `known_bug_isolated_node_accepts_a_forged_successor_of_its_catalog`, expected to fail.
- **Cost:** None in availability. Its time was not measured.
