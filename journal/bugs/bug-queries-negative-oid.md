# A negative OID is refused, or unequal to its integer

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `(-1)::oid` gave `22003`. After a first fix, which reinterpreted only the operand of the cast, `(-1)::oid =
-1` was false.

**Cause:** The result of the cast was a `bigint`, so no later operator knew that it was an OID.

**Fix:** The cast has the type `oid`, which is also the common type of an OID and an integer. Casts between `integer`
and `oid` keep the 32 bits, and segment pruning no longer takes them for monotone. Most catalog columns remain `bigint`,
as the manual says, so `pg_class.oid > -1` is still true.

**Cost:** None measured.

**Test:** `crates/differential/tests/slt/oids.slt`. Before the fix, 12 of its statements differed from PostgreSQL on
running nodes.
