# A transaction's key check stalled its node in every query

**Found by.** The independent core tester, a model, in the fix of writes-12.

**Symptom.** After a transaction had inserted 4 million keys and another had committed as many, each query of the first
stopped the node for 0.9 to 2.8 s.

**Cause.** The overlay of uncommitted rows compared the keys on the links' thread, and did not record its progress. The
insertion also allocated and freed one block for each key.

**Fix.** The check runs on a compute thread, in slices of 65,536 rows, and records how far it got. The insertion's set
of keys holds row indexes.

**Cost.** A query of a transaction's own writes switches threads once more. Beyond 65,536 inserted keys, the check reads
every newly committed key once.

**Test.** `write_set::tests::query_checks_each_committed_key_once` in `crates/engine`. Only the tester's timed script
shows the thread.
