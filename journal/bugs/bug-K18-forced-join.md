# A cut-off node answered without a node that was added by force

- **Found by:** Earlier reviews by models; it was a documented exception.
- **Symptom:** The new node acknowledged a row, and a cut-off node answered without it.
- **Cause:** `FORCE`, which has other uses, also ended every join.
- **Fix:** A join ends only when each node has stored it or is declared lost. The change and the refused write name the missing
  nodes. A lease on every query was rejected, because it would stop the cut-off side.
- **Cost and limits:** A join beside a dead node needs `cutwise recover`. A false declaration (K19) still overrides the check.
- **Test:** `force_admits_no_node_that_a_cut_off_node_would_leave_out`.
