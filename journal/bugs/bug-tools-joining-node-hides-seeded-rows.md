# Queries and `DELETE` omit the seeded rows of an added node that runs and is ready

Found on 7d8482e by the independent operations tester, a model.

- **Kind:** wrong answer, and an acknowledged `DELETE` without effect. **Takes:** an ordinary fault: any other node is off. **Promises:** B3, B4, L10, O2, and "Queries leave it out until it starts" (docs/operations.md).
- **Trigger:** add s005, seed it with 3 rows, and start it while s002 is off.
- **Expected:** its rows, or a refusal.
- **Actual:** s005 counts 3 rows, and s000 then counts 0. `DELETE ... WHERE cutwise_node = 's005' AND id = 1` succeeds on s000, and that row appears when s002 returns.
  `/health/ready` is 200 on s005 while it refuses writes. 2 of 2 runs; the control passes.
- **Cause:** `finish_joining` (crates/engine/src/membership/mod.rs) proposes `MarkStarted` only if every node is reachable, and `list_homes` assumes that an unstarted node has no rows.
  The readiness handler does not check `is_joining`. It is not operations-1: this node has the real catalog.
- **Same mistake (from reading):** `UPDATE`, `ADD PRIMARY KEY` and a table rebuild miss those rows. A leaving node is ready too.
- **Fix:** The node proposes `MarkStarted` as soon as its fragment is readable. A joining, leaving or removed node is not ready.
- **Test:** `queries_wait_for_the_seeded_rows_of_an_added_node_while_another_node_is_off`. The script passes.
- **Cost:** Queries that need those rows wait, and then fail with `57P03`.
