# Nodes with different `schema.sql` files form one cluster

Found by the independent operations tester, a model.

- **Showed:** on a new ring of 8, four nodes had the tables in another order. All served, and rows appeared in the wrong table.
- **Cause:** each voter starts its Raft log from its own genesis, with the same first entry, so Raft saw equal logs.
- **Fix:** appends and requests for votes carry the genesis fingerprint of the sender's log. A voter whose log has only the first entry declines
  another fingerprint. Recovery discards such a log if the node's files have changed, so a restart with corrected files suffices.
- **Test:** `voters_with_different_initial_schemas_serve_at_most_one_of_them`.
- **Cost:** a wire format change. A new cluster needs more than a bare majority of voters with equal files: a tester saw a ring of 5 with two odd files wait until both were corrected. A cluster that already diverged is not detected.
