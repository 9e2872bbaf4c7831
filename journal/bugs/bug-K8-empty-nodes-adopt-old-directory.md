# K8 and K73: Empty nodes adopt the installation of an old directory

- **Found by:** Earlier reviews by models; it was a documented exception, which the simulation avoided.
- **Symptom:** An empty node without `cluster_id` joined the first neighbour with the same credentials, even one of an earlier installation.
  Empty nodes that were a majority of their voters founded a second cluster while their only neighbour restarted.
- **Cause:** One neighbour's id, or the absence of any, counted as proof.
- **Fix:** A handshake reports the voters that the node reaches. An empty node adopts an id only if its neighbours together reach half of the voters, or
  one has reached a majority since its start. Otherwise it refuses the link, logs both remedies, and stops the other empty voters from founding.
  A reinstallation that keeps one directory has exactly the files of a cluster that lost all other disks, so the operator decides.
  Empty nodes found a cluster at once only if they reach every node, which proves that none has an id. Otherwise they wait 15 s.
- **Rejected:** A record of the id beside the credentials: the unit mounts /etc read-only, and a clean reinstallation would never start.
- **Cost:** A first start with a node off takes 15 s longer. After a blackout, an empty node without the field waits for half of the voters.
- **What remains, and why:** A majority of empty voters that reaches no other node for 15 s founds a cluster. Its files and messages equal those
  of a first start with some machines off, which docs/guarantees.md promises to work. Old directories on half of the voters, or a
  process of the old cluster that still runs, count as that cluster.
- **Tests:** `replaced_node_without_a_cluster_id_does_not_join_a_foreign_neighbour`, `empty_nodes_neither_adopt_nor_replace_the_cluster_of_a_remaining_disk`,
  `added_nodes_without_a_cluster_id_wait_for_a_restarting_neighbour`. The simulation's foreign disks now always have the cluster's credentials.
  `known_bug_added_nodes_without_a_cluster_id_found_a_cluster_during_a_long_outage` is expected to fail.
