# K13: two spellings of a group key

**Found by:** The differential test.

**Symptom:** `x % 3` was NULL in the set `(x)` beside the key `mod(x, 3)`.

**Cause:** That of [sql-6](bug-sql-6-group-key-matched-after-binding.md).

**Fix:** The same. Another spelling is still the key if its columns are not grouped, so that stored views keep working.
The generator uses `mod(x, 3)` again (K67).

**Cost:** None.

**Test:** `crates/differential/tests/slt/group_key_spelling.slt`.
