# K20: leases outlast their time if a guest's clock stops

Known from the design in [monotonic-reads.md](../design/monotonic-reads.md). Narrowed, and not reproduced on a cluster: all nodes of a simulated cluster share one clock.

**Cause.** A read lease, a fence and the age of an unconfirmed entry are measured with `CLOCK_BOOTTIME`.

**Fix.** Those three, and the detection of a pause, also count the wall clock, which a hypervisor or its guest agent sets at a resumption. The waits for
another node's lease do not, so a step of the wall clock costs at most a renewal, a repeated attempt or a wait of 2 s.
Tests: `only_the_upper_bound_counts_a_step_of_the_wall_clock`, and `known_bug_no_time_passes_while_all_clocks_are_stopped`, expected to fail.

**Why no fix of the rest keeps the other promises.** A node whose clocks all stopped during a pause has the same state as one that was not paused, so only
a message can tell it. A read would be safe without clocks if it confirmed, after its pins, that no other node had continued without it.
For a replica, that is a quorum read in every query. For fences, it is a second round to every scanned node. For a home, it is a round trip to all
candidates whenever a write is in flight. The first ends failover on a side without voters, and the second adds a round trip across the grid to every query. The
alternative, that nobody continues without an absent node, lets one crash block its neighbours' writes for good. None was built.
