# An edited topology file made a node run as another node

- **Found by:** The independent procedures tester, a model.
- **Symptom:** With a node inserted in the middle of the file, s003 answered `current_node()` with `s004`.
- **Cause:** The index came from the file, and everything else from the stored catalog.
- **Fix:** The stored catalog gives the index, unless the file lists that index as a former one of the same node.
  `catalog-identity` also records the name, so another node refuses the directory.
- **Test:** `node_keeps_its_index_with_a_reordered_topology_file`.
- **Cost:** A node refuses another node's directory.
