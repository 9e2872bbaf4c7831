# A cut-off node answers after its forced removal (open)

- **Found by:** The independent operator tester, a model.
- **Symptom:** A cut-off, sealed node was removed with `--force`. It kept answering with its discarded row, and without a node that joined.
- **Cause:** It cannot hear of the removal, and a cut-off side must keep answering queries of its own rows.
- **Considered:** Requiring a declaration of loss first. That is a second statement of the same unverifiable claim (bug-K19), and the node would answer
  in the same way afterwards. A quorum lease for every query would stop it, and with it every side of a partition that has no majority. Neither was built.
- **Test:** `known_bug_cut_off_node_answers_with_its_rows_after_its_forced_removal`, expected to fail.
