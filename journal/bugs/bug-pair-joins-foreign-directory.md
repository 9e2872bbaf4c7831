# An empty node of a pair joins a foreign directory (partly open)

- **Found by:** The simulation, run on fresh seeds by the lead developer, a model.
- **Symptom:** In seeds 322000109 and 326000249, one of two nodes has an empty disk, and the other starts on a directory of another
  installation with the same credentials. The empty node then lacks the tables, also after the right disk has returned to the other.
- **Cause:** From the trace: without `cluster_id`, an empty node joins a neighbour that reaches half of its voters. With two voters, each
  directory does that alone. This is a rest of K8.
- **Fix:** One of two voters does not count itself if its directory contradicts its own files: the catalog has another genesis fingerprint,
  and lacks a table of `schema.sql`. The empty node then waits and logs the remedies. A `cluster_id` in either topology file overrides this.
- **What remains, and why:** Let X and Y be installations of the pair A, B from the same files and credentials. In run 1, both nodes of Y
  stop, B loses its disk, and both start. In run 2, B of X loses its disk, and A starts on that same directory of Y. Every file of both
  machines is equal in the two runs, so every algorithm acts alike in them. Run 1 is a power loss with one lost disk, after which B must
  fetch its rows by itself (`one_empty_disk_needs_no_cluster_id_after_a_blackout`). So B also joins Y in run 2.
  The manual's replacement procedure supplies `cluster_id` and is not affected. The simulation's foreign installation has an empty
  `schema.sql`, so it does not reach this case.
- **Rejected:** Requiring a majority, which stops run 1 until an operator edits a file. Comparing the fingerprint alone, which can also
  differ after an upgrade or an edited topology file. So a foreign directory that has all the initial table names is still joined,
  although its other files may have differed.
- **Cost:** If `schema.sql` was edited to name a table that the pair lacks, run 1 needs `cluster_id`.
- **Tests:** `empty_node_of_a_pair_does_not_join_a_directory_of_another_schema`, and
  `known_bug_empty_node_of_a_pair_joins_an_installation_with_the_same_files`.
