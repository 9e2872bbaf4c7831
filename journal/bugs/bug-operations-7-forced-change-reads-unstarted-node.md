# A forced change made queries wait for an unstarted node

- **Found by:** The independent operations tester, a model.
- **Symptom:** After `topology apply --force` beside a dead node, grid-wide queries failed until the added node started.
- **Cause:** `FORCE` had its own way to end a join, which marked a node as started without reading it.
- **Fix:** That way is gone; see K18. `classify_node` now decides for joins, removals and declarations what an unreachable node
  can do, so an unstarted node blocks neither another join nor its own removal.
- **Test:** `queries_leave_out_an_unstarted_node_after_a_forced_change`,
  `an_unstarted_node_blocks_neither_another_join_nor_its_own_removal`.
- **Cost:** Adding a node beside a dead one needs `cutwise recover --lost` first.
