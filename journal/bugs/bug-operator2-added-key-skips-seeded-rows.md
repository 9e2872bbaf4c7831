# DDL skipped the seeded rows of an unstarted node

- **Found by:** The second independent operator tester, a model.
- **Symptom:** After `ADD PRIMARY KEY`, a seeded node started with a duplicate and a NULL key. A rebuild could discard such rows.
- **Cause:** DDL leaves out unstarted nodes, and a node compared its seed record only with the first catalog that it received.
- **Fix:** It compares the record with every catalog that has it as unstarted, and exits before it uses one that differs. Only the node itself
  marks itself as started, in a change that fails if a table with its rows has changed.
- **Cost:** After such DDL, the node must be seeded or loaded again, as after DDL before its first start.
- **Test:** `an_unstarted_node_refuses_ddl_that_left_out_its_seeded_rows`.
