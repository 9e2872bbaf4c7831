# K20: leases outlast their time if a guest's clock stops

Known from the design in [monotonic-reads.md](monotonic-reads.md). Open, and not reproduced: all nodes of a simulated cluster share one clock.

**Cause.** A read lease, a fence and the age of an unconfirmed entry are measured with `CLOCK_BOOTTIME`.

**Why no fix keeps the other promises.** A node whose clock stopped during a pause has the same state as one that was not paused, so only
a message can tell it. A read would be safe without clocks if it confirmed, after its pins, that no other node had continued without it.
For a replica, that is a quorum read in every query. For fences, it is a second round to every scanned node. For a home, it is a round trip to all
candidates whenever a write is in flight. The first ends failover on a side without voters, and the second adds a round trip across the grid to every query. The
alternative, that nobody continues without an absent node, lets one crash block its neighbours' writes for good. None was built.
