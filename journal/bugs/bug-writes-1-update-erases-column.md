# writes-1: An UPDATE erased a column that was added after its binding

- **Found by:** The independent writes tester, a model.
- **Symptom:** After DDL in the same transaction, or a slow source query, the added column was NULL in the updated rows.
- **Cause:** An update rewrites the columns that it was bound with, and local plans never compared their binding with the catalog.
- **Fix:** `read_committed_fragments` validates the binding after each pin, and each statement replays its transaction's DDL on
  the current catalog.
- **Cost:** One comparison of catalog versions for each local read.
- **Test:** `concurrent_ddl::update_after_own_ddl_keeps_a_concurrently_added_column` in the engine, which failed before the fix.
