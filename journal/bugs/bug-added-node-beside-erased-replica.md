# An added node does not join beside an erased replica

- **Found by:** The simulation, run on fresh seeds by the lead developer, a model.
- **Symptom:** In seed 322000075, a node is added 2 s after its replica restarted with an empty disk. It still serves no table 60 s after
  the last fault.
- **Cause:** An empty home with several neighbours and one candidate concluded that it had run and dropped the other. An added node also
  has such a list if a neighbour was retired when it was added, as in the seed, if it got a second link before its start, or if it dropped
  a lost candidate, which an independent tester, a model, found.
- **Fix:** That inference does not apply to a joining node that the voters confirm has never been readable. It has taken no write.
  A log position on any candidate or witness still causes the refusal.
- **Cost:** None.
- **Test:** `added_node_joins_beside_an_erased_replica`.
