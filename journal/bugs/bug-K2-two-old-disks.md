# K2: a write vanished when both of its disks were rolled back

Known from the design, and reproduced by the independent history tester, a model, with the witness running and reachable
(`history_k02_two_old_disks.py`).

**Cause.** A witness heard of a write up to 4 s after its acknowledgement. A restarted home also gave up on its witnesses 0.5 s after its own
start, even if the only route to them led through a replica that started later.

**Fix, partial.** A home with fewer than two connected candidates has one of two witnesses sync the position before it acknowledges a
write. Concurrent writes share a report. The wait for a route to the witnesses now begins when the candidates have replied.

Reporting during replication would hide the latency. But the witness could then know of an entry that was only on the home's disk, and
the loss of that one disk would look like the loss of an acknowledged write.

**Why the rest cannot be fixed.** A home and one candidate that are cut off must take writes. Take two runs. In the first, their disks are
copied, they acknowledge a write, and they restart on the copies. In the second, they stop at the moment of the copy. Every disk and every
delivered message is equal in both. The second must resume by itself, so the first does too. The same holds if every third node that has
the position is unreachable when they restart: the second run must resume beside a dead witness.

**Narrowed later.** A second candidate that had failed silently still counted as a third record until its failure was detected. A write now waits 10 ms
for it, and then reports to the witnesses. This adds up to 10 ms and a round trip to a witness to a write whose second candidate lags. A home without
any witness, as in a triangle, waits only the 10 ms, because a candidate's crash must not delay writes.
`witness_knows_of_a_write_that_a_silently_failed_candidate_has_missed` shows it, and [the simulation](bug-K72-simulation-excuses-old-disks.md) checks the rest.

**Cost.** Such a home's writes take another round trip of up to two hops and a sync, and up to 0.5 s more until a failure of its witnesses is detected. A restart
beside an unreachable witness takes 0.5 s longer.

**Tests.** `witness_knows_of_each_acknowledged_write_of_a_leaf`, and for the rest
`known_bug_rollback_of_both_disks_hides_a_write_of_a_cut_off_pair`.
