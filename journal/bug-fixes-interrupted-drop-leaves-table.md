# An interrupted DROP left NAME_dropped_ID behind

- **Found by:** The independent tester of the atomic DDL, a model.
- **Symptom:** After cancelled or crashed commits, dropped tables kept their rows, although no home had been cut off.
- **Cause:** Only the dropping session released fragments.
- **Fix:** A task of that node, or the node that finishes the transaction, releases them within 10 s. No client was told of a
  success, so no write follows the `DROP`. A reuse of the name needs the homes' confirmation, which removes the objection in
  [stale-catalogs.md](stale-catalogs.md).
- **Remains, as documented:** A crash between the catalog's commit and the release. The catalog does not say whether the client
  was told that fragments were kept, so they stay.
- **Test:** `ddl_conflicts::interrupted_drop_leaves_no_table_behind`, which failed before the fix.
