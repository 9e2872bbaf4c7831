# After an upgrade, queries omitted seeded rows that a joining node had served

- **Found by:** The third independent recovery tester, a model.
- **Symptom:** While that node was off, a count was 0 instead of 3.
- **Cause:** It was marked as unstarted, although the earlier release had let it serve.
- **First fix:** After its start, the first reachable voter marked those absent nodes as started that had written to their log. Queries omitted
  the rows until that change committed. It also ran without an upgrade, and so let rows join that no key check had seen.
- **Fix:** Each node that opens a catalog before format 5 includes the unstarted nodes in its queries, until their replicas show that they
  have never run. The file `unverified-joins` carries that state over a restart.
- **Cost:** After such an upgrade, queries of all fragments wait until the replicas of each unstarted node reply or are declared lost.
- **Tests:** `restarted_voters_do_not_leave_out_an_absent_node_that_has_been_readable`, which now queries at once, and
  `upgraded_nodes_leave_out_a_node_that_has_never_run`.
