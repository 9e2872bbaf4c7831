# An absent replica log hides the loss of a write

Found by an independent tester of variants of earlier bugs, a model.

- **Symptom:** a home lost its disk, and its replica the log file, or the replica restarted on an empty disk before it had the catalog. The home continued without an acknowledged row.
- **Cause:** an absent log counted as damaged only if the node's own log was absent too.
- **Fix:** every absent log starts as damaged. Only a running node that sees itself become a candidate marks it as unused.
- **Test:** `empty_home_refuses_if_the_log_of_a_replica_is_absent`. The tester's scripts cover both triggers.
- **Cost:** one more checkpoint for each new copy. If a node became a candidate while it was off, and the home loses its disk before they meet, the home needs `accept-data-loss`.
- **Open, no test:** in simulation seed 420002991, an added node reports a possible loss and does not join. It was not diagnosed, and may be an instance of that cost.
