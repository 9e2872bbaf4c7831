# `recover` did not let an added node start beside one that never started

- **Found by:** The independent operations tester, a model.
- **Symptom:** Two neighbours were added, and one started. The advised `recover --lost`, also with `--force`, succeeded, but the running
  node kept reporting that its disk had lost data.
- **Cause:** The store takes an empty disk for a damaged one, and then needs each candidate or a recorded loss. `recover` records
  none for an unstarted home, and only a reconciled home changed its candidate list.
- **Fix:** An unstarted home drops a lost candidate without reconciling, since it has acknowledged no write. It refreshes the catalog first,
  because an old disk may not know that the home has started.
- **Test:** `an_added_node_starts_without_its_lost_candidate`, with the declaration before and after the start.
- **Cost:** None in availability. Its time was not measured.
