# clients-3: cloning a syntax tree overflows the stack

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A window or a signalling query with thousands of operands aborted the node.

**Cause:** sqlparser's derived `Clone` recurses once for each operator, and the token limit suited only `Drop`.

**Fix:** `check_tree_depth` returns its bound, and `SyntaxTree` runs the parser, the binder and the drop on a stack
sized by it. The review also bounded chains of named windows and the depth of bound expressions.

**Cost:** A statement with long expressions maps a stack segment. Two new limits: 400 named windows, and 1,000 nested
calls.

**Test:** `crates/cutwise/tests/integration/deep_statements.rs`, `crates/sql/tests/integration/limits.rs`.
