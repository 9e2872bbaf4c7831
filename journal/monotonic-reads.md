# Monotonic reads across a home and its candidates

## Problem

A candidate cannot know whether its last acknowledgement reached the home, so a read on candidates
must include every entry that they have. The home pins only confirmed entries. If the acknowledgement
is delayed, a query can read an entry on a candidate and a later query can miss it on the home.

## Options

| Option | Cost |
| --- | --- |
| The home waits for its entries in flight | With 640 writing nodes some entry is always in flight, so each query waits for the slowest sync in the grid |
| Two-phase writes | The candidate is then the one in doubt, after each crash of a busy home, which is the common failure |
| A candidate serves an entry only 0.5 s after it arrived; the home waits only for entries older than 0.45 s | A failover within 0.5 s of a write waits for the remainder. A silent crash takes longer than that to detect |

The last was built. It relies on clock rates, as leases already do.

## The isolated home

When a link dies silently under a writer, the home has an entry that the candidate may or may not
have. It cannot include the entry, because the other side may lack it, nor leave it out, because the
other side may have read it. No protocol lets both sides answer and stay monotonic.

Refusing would stop an isolated substation from reading the table that it was writing, for the whole
partition. A probe before each write would make that rare, but doubles the round trips of every
write and does not help a continuous writer. So after 1.5 s without any candidate the home answers
from its confirmed entries. The delay lets a resumed process reconnect first. The write in question
was never acknowledged and is never rolled back; docs/guarantees.md states the exception.

## Parallel syncs: a wrong guess

The first version (commit c2d6f39) sent an entry while the home was still syncing it, to save one
sync. Simulation seed 1165 broke it: the home's sync failed, a query read the entry, and then the
candidate's disk was erased. A write that had been read was gone after the loss of one disk. A power
loss on the home opens the same window.

Entries are now sent after the home's sync, so whatever a query can read is on two disks. The price
is one more `fdatasync` in sequence: 3.9 ms at the median and 8.8 ms at p99, on a shared and busy
machine. Single-row inserts over a 5 ms link took 18 ms at the median before the change.
