# An empty node of a pair joins a foreign directory (open)

- **Found by:** The simulation, run on fresh seeds by the lead developer, a model.
- **Symptom:** In seeds 322000109 and 326000249, one of two nodes has an empty disk, and the other starts on a directory of another
  installation with the same credentials. The empty node then lacks the tables, also after the right disk has returned to the other.
- **Cause:** From the trace: without `cluster_id`, an empty node joins a neighbour that reaches half of its voters. With two voters, each
  directory does that alone. This is a rest of K8.
- **Fix:** Not attempted.
- **Cost:** None.
- **Test:** `known_bug_empty_node_of_a_pair_joins_a_foreign_directory`.
