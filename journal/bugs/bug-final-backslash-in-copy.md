# A final backslash in `COPY` hides a NULL

Found by the independent clients tester, a model.

- **Symptom:** with `NULL ''`, a last field of one backslash stored the empty string.
- **Cause:** the backslash was dropped from the value, but not from the text that is compared with the marker.
- **Fix:** it is dropped from both, as in PostgreSQL.
- **Test:** `final_backslash_is_not_part_of_the_null_marker`.
- **Cost:** none.
