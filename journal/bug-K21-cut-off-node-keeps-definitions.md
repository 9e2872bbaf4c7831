# K21: A cut-off node answered with a replaced view

- **Found by:** The independent history tester, a model, who reproduced a documented limit.
- **Symptom:** It gave the old view's answer after CREATE OR REPLACE VIEW had returned.
- **Cause:** DDL returned without the nodes that it could not reach.
- **Fix:** Replacing or dropping a view needs a lock on every node. A cut-off node still lacks an added column, and still reads a
  table that was only dropped. See [atomic-ddl.md](atomic-ddl.md).
- **Cost:** A view cannot change while a node is unreachable and not declared lost.
- **Test:** `atomic_ddl::node_that_is_cut_off_during_a_commit_does_not_use_the_old_definition` in the engine, which failed before
  the fix.
