# A negative OID is refused

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `(-1)::oid` gave `22003`.

**Cause:** PostgreSQL reinterprets a 32-bit integer or its text.

**Fix:** So does `bind_oid`.

**Cost:** None.

**Test:** `crates/differential/tests/slt/operand_conversion.slt`.
