# A node did not start if `schema.sql` named a removed node

- **Found by:** The independent operations tester, a model.
- **Symptom:** A replaced node exited with `node "s004" does not exist`.
- **Cause:** Every start bound the initial schema against the current topology file.
- **Fix:** Only a node that may found a cluster needs a valid initial schema. With a stored catalog or a `cluster_id`, a failure
  to bind it is a warning.
- **Cost and limits:** On such a node, a retention of under an hour that only `schema.sql` declared is postponed until `ALTER
  TABLE` sets it again, as the log says.
- **Test:** `nodes_start_after_the_removal_of_a_node_that_the_initial_schema_names`.
