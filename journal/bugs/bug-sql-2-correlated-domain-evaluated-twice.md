# sql-2: correlated domain evaluated twice

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A subquery over a correlated `LIMIT` with ties returned 0 of 200 rows.

**Cause:** Its domain came from a second evaluation of the limit.

**Fix:** The source is shared even if it is correlated, and the domain is built through the checked copy.

**Cost:** The source's rows are held in memory.

**Test:** `crates/differential/tests/slt/single_evaluation.slt`.
