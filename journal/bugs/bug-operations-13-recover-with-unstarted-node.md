# The advised `recover` failed while an added node had not started

- **Found by:** The independent operations tester, a model.
- **Symptom:** It failed with `2BP01`, for the rows of a node that never had one.
- **Cause:** The declaration surveyed and sealed every named node.
- **Fix:** An unstarted node is only marked as lost. Any other joining node ends its join in the change that seals it, after the
  remaining nodes have confirmed the catalog.
- **Test:** `an_unstarted_node_can_be_declared_lost_and_joins_later`.
- **Cost:** None in availability. Its time was not measured.
