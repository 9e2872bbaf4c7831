# An added node does not join beside an erased replica (open)

- **Found by:** The simulation, run on fresh seeds by the lead developer, a model.
- **Symptom:** In seed 322000075, a node is added 2 s after its replica restarted with an empty disk. It still serves no table 60 s after
  the last fault.
- **Cause:** From the log: the new home takes its own empty disk and that of the replica for a possible loss of writes, although it never
  took one.
- **Fix:** Not attempted.
- **Cost:** None.
- **Test:** `known_bug_added_node_does_not_join_beside_an_erased_replica`.
