# queries: parenthesized query clauses

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `(SELECT ... LIMIT 2) OFFSET 1` returned one row instead of two.

**Cause:** The parentheses made a subquery.

**Fix:** The clauses inside and outside are merged, and `INSERT` finds `VALUES` in parentheses. A repeated clause, which
PostgreSQL rejects, still makes a subquery.

**Cost:** None.

**Test:** `crates/differential/tests/slt/syntax_meaning.slt`.
