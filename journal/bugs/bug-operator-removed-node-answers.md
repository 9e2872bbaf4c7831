# A cut-off node answers after its forced removal

- **Found by:** The independent operator tester, a model.
- **Symptom:** A cut-off, sealed node was removed with `--force`. It kept answering with its discarded row, and without a node that joined.
- **Cause:** It cannot hear of the removal, and a cut-off side must keep answering queries of its own rows.
- **Fix:** A forced removal needs each started node to be reachable or declared lost, as a join does. A reachable one first learns that it is leaving, and
  from then on serves a table only after the voters have confirmed its catalog. So a partition during the removal leaves no answering node either.
- **Cost:** Removing a dead node needs `cutwise recover --lost` first. A false declaration (bug-K19) is now the only way to this symptom.
- **Rejected:** Taking a refused connection as proof that the node is off. A firewall refuses connections too.
- **Tests:** `force_removes_no_cut_off_node_that_may_still_answer`, `node_that_is_cut_off_during_its_forced_removal_serves_no_discarded_row`.
