# A cut-off node pruned a rebuilt table by its old homes

- **Found by:** The independent tester of the atomic DDL, a model.
- **Symptom:** After a rebuild had moved a pinned table, `WHERE cutwise_node = 's001'` gave `SELECT 0` and `DELETE 0` on a cut-off
  node. A home that restarted from an old disk likewise denied its own rows, also under local scope.
- **Cause:** A redefinition needs only the table's homes and candidates, because each use was assumed to contact one. A scan
  without homes contacts none.
- **Fix:** `confirm_empty_scans` takes the catalog from the voters, or else from every selected node. A node with rows of the new
  table has its definition, so a query that stays on its side of a partition still succeeds.
- **Rejected, by reasoning:** Requiring every node for a name that gains a home. A `DROP` and a later `CREATE` would need the old
  homes in the catalog, and one dead node would block the rebuild.
- **Regression:** The first version asked the selected nodes with `ConfirmNodeList`, which needs a majority since their start. The next
  independent tester, a model, showed that one restart on a cut-off side then refused that side's queries. A reconciled node now answers.
- **Cost:** One quorum read for such a statement, unless it selects only the connected node. Not timed. One more request on the wire.
- **Test:** `atomic_ddl::cut_off_node_does_not_prune_a_rebuilt_table_by_its_old_homes` and
  `node_with_an_old_disk_does_not_deny_that_it_is_a_home`. Both failed before the fix.
