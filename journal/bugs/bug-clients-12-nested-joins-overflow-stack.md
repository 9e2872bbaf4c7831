# clients-12, sql-3: nested joins overflow the stack

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** 2,000 joins without `ON` aborted the node.

**Cause:** sqlparser's `parse_joins` recurses without its counter.

**Fix:** The parser runs on a stack sized by the token bound, which now includes unclosed groups. Over 1,000 joins in
one item are refused before parsing, which bounds the touched stack.

**Cost:** None: a plan has at most 400 levels.

**Test:** `crates/cutwise/tests/integration/deep_statements.rs`, `crates/sql/tests/integration/limits.rs`.
