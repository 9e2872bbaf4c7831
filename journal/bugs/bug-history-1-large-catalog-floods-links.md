# A large catalog or change floods the links (history-1, writes-18, STORAGE-6)

Found on 7d8482e by the independent history, write and storage testers, all models.

- **Showed:** with 400 tables, one voter's restart stopped queries for 80 s. A view of 3.5 MB stopped a cluster even through a restart.
  A replaced voter never recovered a catalog of 2.8 MB.
- **Cause:** a call that times out stays queued, at a priority above queries, and each retry queued another copy. A starting voter asked
  every voter for its whole log. The leader appended each retry of a proposal. Every announcement was answered with all missing state.
- **Fix:** crates/catalog/src/transfer.rs moves a request or reply above 32 KiB in acknowledged chunks, of which only the first two precede
  queries. A repeated request resumes. Recovery compares log ids and fetches one log. The leader waits for a proposal that its log has.
  Neighbours offer an update above 4 KiB, and a node fetches one at a time. A change above 1 MiB gets `54000`, unless it is a topology.
  Entries that are already logged are exempt.
- **Rejected, by reasoning:** longer timeouts still starve queries. Chunks in the query class starve under a load of short queries, and
  fail at the memory limit. Pacing at half a link's rate slows every large change on idle links.
- **Test:** `large_catalogs` in crates/catalog/tests, which includes a grid of 640 nodes. Its first two versions were wrong: they killed
  voters that disconnected the ring or line.
- **Cost:** a wire format change. One more round trip in a voter's recovery, and for each hop of a change above 4 KiB. On a saturated link,
  a large change gets a tenth of the rate, and a later seal waits behind it.
- **Not changed:** a topology probe still sends a whole snapshot within 30 s, so it cannot deliver a catalog above about 7 MB.
