# partitions-2: An unconfirmed insert violated a later primary key

- **Found by:** The independent partitions tester, a model.
- **Symptom:** A cut-off home's entry was confirmed after the key had been validated on its replicas.
- **Cause:** Replicas lack a home's pending entries.
- **Fix:** Every home that is not declared lost must confirm its pending entries under the lock. A lost home that returns with
  such an entry can still violate the key.
- **Cost:** The key is refused while a home is unreachable.
- **Test:** `atomic_ddl::key_is_not_added_while_a_home_may_have_an_unconfirmed_write` in the engine, which failed before the fix.
