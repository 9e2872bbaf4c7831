# queries: not exists precedence

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `NOT EXISTS (...) IS NULL` had the opposite value.

**Cause:** sqlparser reads `NOT EXISTS` as one operand.

**Fix:** The tokenizer puts `EXISTS (...)` in parentheses.

**Cost:** `NOT EXISTS` uses more of the 200 nesting levels.

**Test:** `crates/differential/tests/slt/syntax_meaning.slt`.
