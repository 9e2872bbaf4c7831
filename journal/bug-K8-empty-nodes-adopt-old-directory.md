# Empty nodes adopt the installation of an old directory (partly open)

- **Found by:** Earlier reviews by models; it was a documented exception.
- **Symptom:** An empty node joined the first neighbour with the same credentials, even one of an earlier installation.
- **Cause:** The node had no other source for the cluster id.
- **Fix:** A replaced or added node gets the id from `cluster_id` in its topology file, and the recovery simulation then uses
  foreign disks with equal credentials (K73). A reinstallation that keeps its credentials and one directory has exactly the files
  of a cluster that lost all other disks, which must not start as new, so no rule can tell them apart. The manual says to create
  new credentials.
- **Considered:** Refusing a neighbour whose initial schema differs would catch only a changed reinstallation, and would refuse a replacement with
  an edited topology file. Founding only with every node present would block a first start while one machine is off.
- **Test:** `replaced_node_does_not_join_the_installation_of_a_foreign_neighbour`;
  `known_bug_reinstallation_with_the_same_credentials_adopts_a_remaining_disk`, expected to fail.
