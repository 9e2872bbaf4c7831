# Seeded rows appeared in another table

- **Found by:** The independent operations tester, a model.
- **Symptom:** After `cutwise seed`, a table was added at the top of `schema.sql`. Each table then had the rows of another.
- **Cause:** Rows are stored under table ids and node indexes, which follow the order in the files, and the directory did not
  record their meaning.
- **Fix:** The seeder writes `catalog-seed`, with the node and the home and definition of each fragment. The first start compares
  it with the files, and with the cluster's catalog if that has another genesis. The genesis fingerprint was not usable: it
  includes roles, and would refuse an appended table or a seeded added node.
- **Cost and limits:** A directory that an earlier release seeded is not checked.
- **Test:** `seeded_directory_is_refused_with_another_schema_or_node`.
