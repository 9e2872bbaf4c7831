# clients-13, sql-3: a long array type overflows the stack

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `int[][]...` with 300,000 pairs aborted the node.

**Cause:** Brackets did not count toward the depth of the tree.

**Fix:** They count.

**Cost:** None.

**Test:** `crates/cutwise/tests/integration/deep_statements.rs`, `crates/sql/tests/integration/limits.rs`.
