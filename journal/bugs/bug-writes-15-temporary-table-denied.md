# writes-15: A role was denied its own temporary table

- **Found by:** The independent writes tester, a model.
- **Symptom:** It got 42501 if a permanent table had the same name.
- **Cause:** The binder checked the privilege by name.
- **Fix:** The binder skips the check if the resolved table is temporary.
- **Cost:** None.
- **Test:** `concurrent_ddl::temporary_table_needs_no_privilege_on_the_table_that_it_hides` in the engine, which failed before the
  fix.
