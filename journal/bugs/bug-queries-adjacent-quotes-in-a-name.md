# queries: adjacent quotes in a name

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `COPY TO`, `TABLE` and a view's column list read another name if it had two adjacent quotes.

**Cause:** The name was printed by sqlparser and parsed again.

**Fix:** It is quoted by `format_token`.

**Cost:** None.

**Test:** `crates/differential/tests/slt/syntax_meaning.slt`.
