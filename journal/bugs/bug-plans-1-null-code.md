# plans-1: Joins lost the integer key -1431655765

- **Found by:** the independent plan tester, a model.
- **Symptom:** A join through the holder index lacked that key's matches.
- **Cause:** An integer is its own code, and that one equalled `NULL_CODE`.
- **Fix:** `compute_codes` moves it to the next code, an ordinary collision. The new protocol version discards stored
  indexes.
- **Cost:** One comparison for each key.
- **Test:** `only_a_null_has_the_null_code`, which failed before the fix.
