# history-3: an `UPDATE` that changed no key failed with `23505`

**Found by.** The independent history tester, a model.

**Symptom.** Concurrent increments in blocks sometimes got `23505` instead of `40001`.

**Cause.** The update deleted the row in one snapshot and checked the key in a later one, which had another
transaction's new version.

**Fix.** Before it reports a duplicate, `upsert_rows` checks that the rows that the transaction deleted are still live.

**Cost.** None without an error.

**Test.** `key_checks::new_version_of_a_deleted_row_is_a_conflict_and_not_a_duplicate` in `crates/engine`, which failed
before the fix.
