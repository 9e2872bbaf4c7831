# Added nodes formed a second cluster

- **Found by:** The independent operations tester, a model.
- **Symptom:** Five nodes that were added to three elected a leader while their neighbour restarted, drew another cluster id and
  never joined.
- **Cause:** Their files did not say that the cluster existed, and they were a majority of the voters that they derived.
- **Fix:** `cutwise topology show` prints `cluster_id`. An empty node with that file starts at catalog version 0, links only to
  that cluster, and runs no consensus until it has its catalog.
- **Cost and limits:** Installing a new cluster from such a file needs the field removed. Empty nodes whose file lacks the field
  still found a cluster if they are a majority of the voters and reach no other node: that is what a first start looks like.
- **Test:** `a_majority_of_added_nodes_founds_no_second_cluster`.
