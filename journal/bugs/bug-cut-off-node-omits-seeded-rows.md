# A cut-off node omitted the seeded rows of a joining node

- **Found by:** An earlier fixer, a model; it was a known issue.
- **Symptom:** One node returned the seeded rows, and a later range on `cutwise_node` on a cut-off node lacked them.
- **Cause:** Writes on an added node waited until every coordinator knew of it, but its seeded rows were readable at once.
- **Fix:** A pin, on the home or on a replica, refuses a table that has rows while its home is joining.
- **Rejected:** Refusing ranges that match an unstarted node. A node that was cut off before the change of the topology knows of none.
- **Cost:** While a node is unreachable and not declared lost, queries that need the seeded rows are refused. Tables without seeded rows are unaffected.
- **Test:** `no_query_reads_seeded_rows_that_a_cut_off_node_would_omit`.
