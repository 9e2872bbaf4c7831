# `cluster up` did not restart after a topology change

- **Found by:** The independent operations tester, a model.
- **Symptom:** After the removal of a node, the command waited for that node and wrote no `cluster.json`.
- **Cause:** It started the nodes of the bundle.
- **Fix:** It reads the stored catalogs, starts the nodes of the newest topology, and gives added ones credentials. The bundle may
  have the loaded or the current topology.
- **Cost and limits:** A restart reads each catalog once more.
- **Test:** `nodes_start_after_the_removal_of_a_node_that_the_initial_schema_names`.
