# After an upgrade, queries omitted seeded rows that a joining node had served

- **Found by:** The third independent recovery tester, a model.
- **Symptom:** While that node was off, a count was 0 instead of 3.
- **Cause:** It was marked as unstarted, although the earlier release had let it serve.
- **Fix:** After its start, the first reachable voter surveys the copies of absent unstarted nodes once, and marks those as started that have written to their log.
- **Limit:** Queries omit the rows until that change commits, which takes a majority of the voters and a few seconds.
- **Test:** `restarted_voters_do_not_leave_out_an_absent_node_that_has_been_readable`.
