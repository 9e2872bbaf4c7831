# K17: ADD PRIMARY KEY did not stop writes

- **Found by:** The independent history tester, a model, who reproduced a documented limit.
- **Symptom:** A duplicate was written after the first check, and a timeout skipped the second.
- **Cause:** The key was published first, and removed again if it failed.
- **Fix:** The commit locks the table, drains its homes and validates before it publishes the key. See
  [atomic-ddl.md](../design/atomic-ddl.md).
- **Cost:** Statements on the table wait during the validation.
- **Test:** `atomic_ddl::key_is_not_added_after_a_concurrent_write_has_violated_it` in the engine, which failed before the fix.
