# GRANT ON ALL TABLES in a block failed beside any other DDL

- **Found by:** The independent tester of the atomic DDL, a model.
- **Symptom:** `40001` after another session added a column to any table.
- **Cause:** The statement expected the exact definition of every relation.
- **Fix:** `rebase_grants` renews the expectations that only such a statement needs, and leaves out dropped relations. A rename
  still conflicts, because the table would escape a `REVOKE`.
- **Test:** `ddl_conflicts::grant_on_all_tables_commits_beside_other_ddl`, which failed before the fix.
- **Cost:** None in availability. Its time was not measured.
