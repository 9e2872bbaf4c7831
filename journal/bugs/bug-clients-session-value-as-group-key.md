# now() as a ROLLUP key is not NULL in an expression

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** The total row showed `current_date::text`.

**Cause:** The binder makes such calls literals, which match no key.

**Fix:** With grouping sets they get a marker.

**Cost:** None.

**Test:** `crates/differential/tests/slt/group_key_spelling.slt`.
