# The sum of -0 is 0 over some joins

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A sum of only `-0` was `0` if the plan multiplied its terms by row counts.

**Cause:** The vectorized sum of products adds fixed-point numbers, which have one zero. Only the scalar product kept
the sign.

**Fix:** A chunk with a factor of `-0` takes the scalar product.

**Cost:** One more pass over the factors; not measured.

**Test:** `crates/differential/tests/slt/negative_zero_over_joins.slt`. Before the fix, 4 of its statements differed
from PostgreSQL on running nodes.
