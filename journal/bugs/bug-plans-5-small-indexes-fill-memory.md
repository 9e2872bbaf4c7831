# plans-5: small holder indexes fill the memory

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** 24 indexes of 90,000 keys took 45 of 50 MB, and statements failed with `53200` on an idle cluster.

**Cause:** An index of under 100,000 keys was never evicted. Nor were holder maps, or the leader's directories.

**Fix:** That minimum applies only while all indexes together take at most 1/32 of the budget. A holder map is now loaded
and evicted with its keys, from the file that it already had. Above that share, directories are evicted last.

**Failed attempt:** The first fix left 288,326 of 504,326 bytes, and its test's bound was relaxed. Holder maps were
suspected, but that test has no shared key: the bytes were one directory of 24,000 keys. The strict bound is back.

**Cost:** Under memory pressure, indexes are read from the disk again. For a minute after the eviction of a directory, a
query with new keys takes one more round trip, and then the directory crosses the links again. The changes of a map
since its last rewrite, at most 1/16 of it, stay in memory.

**Test:** `small_indexes_are_evicted_if_they_fill_the_memory`, `holder_maps_of_shared_keys_are_evicted` and
`evictions_at_any_time_change_no_answer` in `crates/engine/tests/integration/stored_metadata.rs`. With the second test's
data on running nodes, the leader kept 322,014 of 538,014 bytes before the fix, and none after it.
