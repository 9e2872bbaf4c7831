# Running nodes can be declared lost (narrowed)

- **Found by:** Earlier reviews by models; it was a documented exception.
- **Symptom:** During a partition, refusals named running nodes in `cutwise recover --lost`. After `--force`, answers lacked their
  writes, with a warning.
- **Cause:** A silent node that is off and one that is cut off send the same messages.
- **Fix:** Before a declaration, each reachable neighbour opens a connection to the node. A greeting, or a revoked certificate of the cluster, proves
  that it runs without a link, as with another protocol version during an upgrade. The declaration is then refused, also with `--force`.
  The inserts and deletions of falsely declared nodes return with them; until then answers warn, and `cutwise.nodes` names them.
- **Cost:** A declaration waits up to 2 s for silent nodes.
- **What remains, and why:** Nodes from which no byte arrives. The declaring side sees the same as if they were destroyed, where docs/recovery.md
  promises that it continues. The cut-off side sees the same as in a partition without a declaration, where docs/guarantees.md promises
  its writes and its own queries. A quorum lease would end the second promise for every partition. `history_k19_recover_running_nodes.py` is this case.
- **Tests:** `a_running_node_without_links_cannot_be_declared_lost`, `writes_of_running_nodes_that_were_declared_lost_return_with_them`. Expected to fail:
  `known_bug_running_nodes_that_are_declared_lost_take_unread_writes`, `known_bug_cut_off_node_that_is_declared_lost_answers_after_its_removal`.
