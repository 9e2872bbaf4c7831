# A voter reported ready before it could vote

- **Found by:** The independent partitions tester, a model.
- **Symptom:** A partition just after all nodes were ready left the majority unable to run DDL.
- **Cause:** Readiness ignored the recovery of the vote, which needs more voters than a commit.
- **Fix:** `/health/ready` gives 503 on a voter that reaches enough others to recover and has not done so. One that cannot recover
  stays ready, because it takes reads and writes.
- **Test:** `restarted_voters_can_vote_once_they_report_so`.
- **Cost:** A restarted voter reports ready later.
