# A negative OID is refused

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `(-1)::oid` gave `22003`.

**Cause:** PostgreSQL reinterprets a 32-bit integer or its text.

**Fix:** So does `bind_oid`.

**Cost:** None.

**Test:** `crates/differential/tests/slt/operand_conversion.slt`.

**Open regression of this fix**, found by the independent tester of the fixes, a model: `(-1)::oid = -1` is false. PostgreSQL returns true, and
7d8482e gave `22003`. `bind_oid` reinterprets only the cast's operand. Removing `reinterpret_as_unsigned` would restore the error. It has no test.
