# The sum of -0 is 0

**Found by:** An independent tester, a model.

**Symptom:** `sum` of only `-0` values was `0`, also as a window function. `avg` is `0` in PostgreSQL too.

**Cause:** An exact sum had one zero.

**Fix:** `ExactFloat` has a negative zero, which is the identity of addition and survives a multiplication by a row
count. An exact product of columns from different tables still has no negative zero: the sums of its factors do not
determine the sign, as `{1, -1}` and `{0}` times `-1` show, and the plan must not change the answer.

**Cost:** One more vectorized pass over the values of a float sum; not measured.

**Test:** `crates/differential/tests/slt/negative_zero.slt`. Before the fix, 6 of its statements differed from
PostgreSQL on running nodes.
