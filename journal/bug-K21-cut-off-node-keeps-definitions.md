# K21: A cut-off node answered with old definitions (partly open)

- **Found by:** The independent history tester, a model, who reproduced a documented limit.
- **Symptom:** It gave the old view's answer after CREATE OR REPLACE VIEW had returned.
- **Cause:** DDL returned without the nodes that it could not reach.
- **Fix:** Replacing or dropping a view, and each change of a name's meaning, needs a lock on every node that could use it.
  See [atomic-ddl.md](atomic-ddl.md).
- **Cost:** A view cannot change while a node is unreachable and not declared lost.
- **Test:** `atomic_ddl::node_that_is_cut_off_during_a_commit_does_not_use_the_old_definition` in the engine, which failed before
  the fix.
- **Open:** A cut-off node omits an added column from `*`, and still reads a table that was only dropped. It must keep answering, and
  cannot hear of the change, so only the change could wait. Locking these names in `Redefinitions::find` would do that, but one dead
  node would then block `ADD COLUMN` and `DROP TABLE` of every unpinned table. That was not built. The fault tests of dropped tables
  rely on that `DROP`. See `known_bug_cut_off_node_omits_an_added_column` and `known_bug_cut_off_node_reads_a_dropped_table`.
- **Also open:** The independent tester of the fix, a model, found that a cut-off node which is no home or candidate of a table prunes
  it by its old homes after a rebuild has moved it. Such a statement contacts nobody. Requiring every node for a name that gains
  a home would fix it, and was not built. See `known_bug_cut_off_node_prunes_a_rebuilt_table_by_its_old_homes`.
