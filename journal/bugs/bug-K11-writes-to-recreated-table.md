# K11: A cut-off node wrote to the predecessor of a recreated table

- **Found by:** The developers, models, who had documented it as a limit.
- **Symptom:** Its acknowledged rows were only in `NAME_dropped_ID`.
- **Cause:** The name was free as soon as the DROP had committed.
- **Fix:** The catalog remembers which nodes have not confirmed a dropped name, and its reuse is a redefinition. A DROP by itself
  still succeeds, because it is how a full disk is freed.
- **Cost:** A table cannot be recreated while such a node is unreachable and not declared lost.
- **Test:** `atomic_ddl::name_keeps_its_meaning_while_a_node_that_uses_it_is_cut_off` in the engine, which failed before the fix.
