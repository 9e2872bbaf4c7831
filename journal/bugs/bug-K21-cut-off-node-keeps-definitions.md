# K21: A cut-off node answered with old definitions (partly open)

- **Found by:** The independent history tester, a model, who reproduced a documented limit.
- **Symptom:** It gave the old view's answer after CREATE OR REPLACE VIEW had returned.
- **Cause:** DDL returned without the nodes that it could not reach.
- **Fix:** Replacing or dropping a view, and each change of a name's meaning, needs a lock on every node that could use it.
  See [atomic-ddl.md](../design/atomic-ddl.md).
- **Cost:** A view cannot change while a node is unreachable and not declared lost.
- **Test:** `atomic_ddl::node_that_is_cut_off_during_a_commit_does_not_use_the_old_definition` in the engine, which failed before
  the fix.
- **Later:** [Pruning by old homes](bug-fixes-cut-off-node-uses-old-homes.md) is fixed.

## What remains, and why

A cut-off node omits an added column from `*`, and still reads a table that was only dropped. A node that holds no copy of a table
likewise gives its old name and columns to a result without rows.

Take two runs in which a part of the grid without a majority is cut off, and a client there runs `TABLE events` on that part's rows. In the
first, nothing else happens. In the second, the majority has acknowledged `ADD COLUMN` or `DROP TABLE`. The part receives the same
messages in both, so it gives the same reply. "Queries that need only their own side of a partition" succeed, so the first run must answer,
with the old definition. The second therefore does too. Only refusing the change prevents that, and the manual says that both
changes succeed beside a partition. The majority cannot tell a dead home from a cut-off one, so one dead node would block both
for every unpinned table, including the `DROP` that frees a full disk.

A scratch build locked dropped names in `Redefinitions::find`. `DROP TABLE` then got `57P03` beside a partition, and also beside one paused
node. Five tests of documented behaviour failed, so it was not kept. Both changes now name the nodes that lack them in a warning.
See `known_bug_cut_off_node_omits_an_added_column` and `known_bug_cut_off_node_reads_a_dropped_table`.
