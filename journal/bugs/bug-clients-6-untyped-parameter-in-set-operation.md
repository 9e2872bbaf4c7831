# clients-6: untyped parameter in set operation

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `SELECT day FROM days UNION SELECT $1` got `42804`.

**Cause:** The column's type was not recorded for its parameter.

**Fix:** Resolving an untyped column also infers the parameter, for set operations and `INSERT` alike.

**Cost:** None.

**Test:** `crates/differential/tests/slt/parameter_types.slt`.
