# A running node counted as unstarted: its rows were discarded, and it omitted a joined node

- **Found by:** The independent operations tester, a model.
- **Symptom:** An added node ran and returned its 3 seeded rows while another node was off, and an unforced `topology apply` removed
  it. Such a node was also cut off while a second one joined, and then answered `cutwise_node >= 's005'` without the second's row.
- **Cause:** Removals and joins exempted the members of `unstarted_nodes` as nodes that had never run. Nothing enforced that.
- **Fix:** A node serves no table while its catalog has it as unstarted. It leaves that set as soon as its fragment is readable
  (bug-tools-joining-node-hides-seeded-rows.md), and from then on joins wait for it. An unforced removal checks each unstarted node
  that is reachable.
- **Cost and limits:** A statement on an unstarted node waits up to 10 s and then gets `57P03`. A running node that cannot read its
  fragment is removed only by force. Seeded rows are readable before every node knows of the added one, so a cut-off node's range on
  `cutwise_node` can omit them; acknowledged writes are not affected.
- **Tests:** `a_running_unstarted_node_is_removed_only_by_force`, `the_seeded_rows_of_a_joining_node_block_its_removal`,
  `an_unstarted_node_serves_no_rows_that_other_nodes_omit`, `a_join_waits_for_a_cut_off_node_that_is_still_joining`.
