# writes-9: prepare rounds parameters

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `PREPARE p(numeric(3,1))` rounded its argument.

**Cause:** The declared modifier was kept.

**Fix:** It is dropped, as in PostgreSQL.

**Cost:** None.

**Test:** `crates/differential/tests/slt/written_types.slt`.
