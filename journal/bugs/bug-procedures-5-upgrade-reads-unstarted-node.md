# After an upgrade, queries waited for an added node that had never started

- **Found by:** The independent procedures tester, a model.
- **Symptom:** `57P03` on all nodes until that node started.
- **Cause:** Catalogs before format 3 do not record which joining nodes are unstarted.
- **Fix:** The first reachable voter proposes `MarkUnstarted` for an unreachable joining node of which no candidate or witness has an entry. It fails
  once the catalog records the node as readable, which every join now does first. It always raises the version, because a voter that
  replays the old log has the mark already, unlike the stored catalogs.
- **Rejected:** Deriving the mark while decoding. An old joining node may have served seeded rows.
- **Cost:** Queries wait about a second after the upgrade.
- **Test:** `queries_leave_out_a_joining_node_that_has_no_mark_and_has_never_run`.
