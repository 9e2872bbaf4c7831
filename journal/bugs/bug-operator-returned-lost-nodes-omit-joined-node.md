# Lost nodes returned behind a dead link, and answered without a node that had joined

- **Found by:** The independent operations tester, a model.
- **Symptom:** A leaf and its replica were off and declared lost, and s007 joined and acknowledged a row. Both restarted with their uplink
  down, and `cutwise_node >= 's006'` on the leaf omitted that row.
- **Cause:** A join does not wait for lost nodes, but pruning took any readable fragment as proof of the list of nodes.
- **Fix:** Each process refreshes its catalog once. Until then, and while it is lost, a condition on `cutwise_node` that prunes a home
  and is no list of names needs the voters, or the catalog version of a reachable node that has refreshed. That node's answer is not kept,
  because it may not know yet that the asking node is lost.
- **Rejected:** A quorum read before any fragment is readable would stop all reads and writes of a part that restarts while cut off.
- **Cost:** One catalog read for each start, and the request `ConfirmNodeList`. If every node of a cut-off part has restarted, ranges and
  patterns get `57P03` even if no node has joined: those nodes cannot tell the two cases apart.
- **Tests:** `returned_lost_nodes_do_not_answer_without_a_node_that_joined_meanwhile`, and for what must still work
  `a_cut_off_part_answers_on_its_fragments_after_restarts`.
