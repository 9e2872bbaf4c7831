# clients-1: EXECUTE skips the view barrier

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** An error of a prepared statement quoted a row that the view omits.

**Cause:** `EXECUTE` created a binder with the default mode, which inlined views.

**Fix:** It inherits the barrier, and the default is the safe mode. Views with a limit, and correlated subqueries that
can fail without a failing expression, now get the barrier too.

**Cost:** Those statements hold the view in memory.

**Test:** `crates/engine/tests/integration/view_barriers.rs`.
