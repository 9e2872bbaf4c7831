# procedures-4: A key that was added after a forced recovery did not hold

- **Found by:** The independent procedures tester, a model.
- **Symptom:** The lost disks returned with duplicate and NULL keys.
- **Cause:** The validation read an empty sealed copy.
- **Fix:** The key is refused while a lost home has an open possible loss, even an acknowledged one.
- **Cost:** That node must first be started, replaced or removed.
- **Test:** `atomic_ddl::key_is_not_added_while_a_fragment_may_regain_rows` in the engine, which failed before the fix.
