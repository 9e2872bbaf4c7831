# A short GRANT takes hundreds of MiB

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A 13 KB `GRANT` of 1,500 tables to 1,500 roles took 431 MiB.

**Cause:** The list of objects is copied for each grantee.

**Fix:** The parser refuses more than 100,000 pairs with `54000`.

**Cost:** Larger grants need several statements.

**Test:** `oversized_statements_are_refused` in `crates/sql/tests/integration/limits.rs`.
