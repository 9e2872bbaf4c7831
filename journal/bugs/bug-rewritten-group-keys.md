# Grouping sets miss the keys that PostgreSQL rewrites

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** After [the first fix](bug-simplified-group-keys.md), 25 of 78 probe queries still differed, such as `a ||
''` beside the key `a::text`.

**Cause:** PostgreSQL expands `IN` lists, inlines `||`, pushes down `NOT` and folds constants in both outputs and keys
before it matches them. cutwise compared only whole conditions after folding.

**Fix:** `binder/key_rewrites.rs` applies those rewrites at every depth, and keeps the spelling markers. The written
form still decides if a rewrite would leave a column ungrouped.

**Failed attempts:** The guess that PostgreSQL 18 agrees with cutwise was wrong: 18.6 differed on the same 25 queries.
The first version did not negate comparisons, because it hid a call's operands from folding.

**Cost:** Two more passes over the outputs of a query with several sets; not measured.

**Test:** `crates/differential/tests/slt/rewritten_group_keys.slt`. Before the fix, 6 of its first 10 statements differed from
PostgreSQL on running nodes.
After it, 6,079 queries of the tester's generator, with 14 more forms, return the rows of PostgreSQL 15. In two of
them PostgreSQL ignores `ORDER BY`, and cutwise sorts.
