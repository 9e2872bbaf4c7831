# sql-6: group key matched after binding

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** Grouping sets made constants NULL, dropped a total under `HAVING true`, and changed `nullif(code, 1)`.

**Cause:** Keys were compared with bound expressions, which have lost their spelling and gained calls.

**Fix:** With grouping sets, the binder marks each call that PostgreSQL represents differently, and grouping removes the
markers. A constant is a key only in its own select item. Comparing syntax alone would be wrong, because PostgreSQL does
match implicit numeric casts and the comparisons of `BETWEEN`. Matches that depend on PostgreSQL's constant folding,
such as `NOT (x = 1)` with the key `x = 1`, were not compared.

**Cost:** None.

**Test:** `crates/differential/tests/slt/group_key_spelling.slt`.
