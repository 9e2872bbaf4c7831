# A write just after an isolation made its table unreadable on a busy node

- **Found by:** The fault scenario `partition` (24 nodes, seed 1), run by the lead developer, a model.
- **Symptom:** 154 of 159 queries of the readable nodes succeeded, against a required 99%. The others got "no node is readable". Release
  7d8482e fails the same five.
- **Cause:** All five went to s019 and s023, which the partitions leave without any neighbour. Each followed a write to a table of the query
  that had begun between 0.1 s before and 0.45 s after the cut and ended with `40003`. A home pings before it sends an entry, so that none
  goes over a dead link. To save a round trip, it skipped the ping for 5 s after a write had waited for a fence, unless the link had been
  silent for 0.5 s. Under a query load that is most of the time.
- **Fix:** A session that has been idle for 20 ms always pings first. The unchanged scenario then answered 159 of 159, in its first run.
- **Remains:** A write that is really in flight at the cut stays in doubt: bug-K58-write-in-doubt.md.
- **Cost:** One more round trip to a neighbour, overlapped with the home's sync, for a write under a query load. correctness-cost.md has the
  measurement.
- **Test:** `readable_nodes::write_after_an_isolation_is_not_in_doubt_on_a_busy_node`, which failed before the fix.
