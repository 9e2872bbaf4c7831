# writes-6: an upsert did not check a key that it assigned

**Found by.** The independent writes tester, a model.

**Symptom.** `ON CONFLICT (id) DO UPDATE SET id = 2` left key 2 twice in a temporary table. In a block, `COMMIT` gave
`40001`.

**Cause.** Only the proposed rows were compared with existing keys, not the updated ones.

**Fix.** `upsert_rows` checks the rows that it writes. As in PostgreSQL, rows are handled in order, so an updated row
frees its key for later rows. A repeated key whose `WHERE` is false no longer gives `21000`.

**Cost.** `DO UPDATE` looks up its keys twice. Not timed.

**Test.** `key_checks::upsert_checks_the_keys_that_it_assigns` in `crates/engine`, which failed before the fix.
