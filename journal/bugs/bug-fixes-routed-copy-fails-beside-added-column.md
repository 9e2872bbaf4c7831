# A routed COPY failed beside ADD COLUMN

- **Found by:** The independent tester of the atomic DDL, a model.
- **Symptom:** `40001`, where a local `COPY` succeeds.
- **Cause:** Each chunk required the whole definition to be unchanged.
- **Fix:** A chunk has the check of a local write, and the home fills the added columns with NULL.
- **Test:** `ddl_conflicts::routed_copy_continues_only_beside_an_added_column`, which failed before the fix.
- **Cost:** None in availability. Its time was not measured.
