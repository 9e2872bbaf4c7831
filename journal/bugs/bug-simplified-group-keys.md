# Grouping sets match keys before simplification

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** 78 of 1,481 generated queries differed from PostgreSQL 15, such as `NOT a = 2` beside the key `a <> 2`. A
key `concat('a', 'b')` was not matched.

**Cause:** PostgreSQL 15 looks for keys after it has simplified both sides, and does not fold stable functions.

**Fix:** With several sets, conditions are compared after folding, a key that folds to a literal is that literal inside
other expressions, and stable calls of constants are keys. 25 of the 78 queries still differ. They depend on rewrites
that only PostgreSQL makes, such as `1 IN (1, a)` to `true` and `a || ''` to `a::text || ''`.

**Cost:** None measured.

**Test:** `crates/differential/tests/slt/simplified_group_keys.slt`. Before the fix, 6 of its statements differed from
PostgreSQL on running nodes. The remainder was [fixed later](bug-rewritten-group-keys.md).
