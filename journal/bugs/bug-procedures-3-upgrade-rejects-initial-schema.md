# No node started after an upgrade if `schema.sql` was now refused

- **Found by:** The independent procedures tester, a model.
- **Symptom:** Every node exited on a view option that the earlier release had accepted.
- **Cause:** That of operations-8: the file was bound although a catalog was stored.
- **Fix:** That of operations-8.
- **Cost and limits:** An empty node needs the output of `cutwise topology show` to ignore the file.
- **Test:** `node_with_a_stored_catalog_ignores_an_invalid_initial_schema`.
