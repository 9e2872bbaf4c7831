# Added nodes acknowledged writes before they had joined

- **Found by:** The independent operations tester, a model.
- **Symptom:** Two added nodes started behind a dead link and acknowledged inserts that no query of the cluster read.
- **Cause:** An empty node derived a catalog from its files, in which it was a founder, and took an equal neighbour or 5 s of
  silence as proof that this catalog was current.
- **Fix:** A derived catalog is not stored, sent or served until it is established: the voters have committed a cluster id on top
  of it, or an established neighbour has announced the same version or supplied a later one. A confirmed id alone would not do,
  because the link handshake passes the id on before the catalog. This also covers replaced founders with their original files,
  and the first password on an isolated empty node.
- **Cost and limits:** A new cluster accepts clients only after its first election.
- **Test:** `added_nodes_accept_no_client_before_they_reach_the_cluster`,
  `replaced_founders_accept_no_client_before_they_reach_the_cluster`.
