# Nodes that stay down

## Problem

No process trusts its disk, so a restarted home needs all its candidates and a restarted candidate
needs its home. With one of six real nodes killed and no controller, restarting one neighbour made
every grid-wide query fail after 10 s until the dead node returned. With the controller, the same
restarts had a query answered in 0.3 to 1.8 s, and a restart of all five survivors in 3.7 s (one run
each, on a shared and overloaded machine).

## Decisions

**The candidate list is in the home's log; the catalog only requests it.** A reader or a restored
home with a stale catalog polls the old list, and one member of that list has confirmed the change.
Dropping a candidate through the log alone would need no quorum and would be immediate. It was not
built, because a home that has dropped one candidate cannot take it back while the other is down, and
that would then follow every short outage.

**A seal takes two catalog changes.** With one, the proposal could commit after the home had returned
and written, and a lagging copy would match it. The first change freezes the candidates, and the
second, conditional on the first, records their last entry. A process serves a seal only after a
quorum read, because a restored disk may hold a lifted seal beside a matching copy.

**4 s until a node is dropped and sealed, 20 s until it is replaced.** The first delay is the window
in which a second restart blocks queries, and both changes are cheap to undo. Replacement copies a
whole fragment, so it waits out a reboot. Neither value was tuned by measurement.

**A home that has not reconciled never drops a candidate.** Its disk may be old, and the dead
candidate may hold the only copy of acknowledged writes.

## A restart while the seal is being made

In seed 302038 of commit 9bca49f, a node lost power at 1.6 s. That was detected at 3.5 s.
From 7.5 s its candidate first dropped it, which took 1.1 s, and only then proposed the seal. The
candidate lost power at 9.4 s, and its new process could not vouch for its disk.

Some window is unavoidable. If the home dies and the only candidate with its last write restarts before
any third party has heard of that write, an intact disk looks like an old one.

| Option | Outcome |
| --- | --- |
| Trust a disk that is not empty | A rolled-back disk would give a wrong answer |
| Freeze the candidates first, and seal with one change | A candidate without a quorum could not unfreeze. Not built |
| Each candidate logs "reconciled when seal v began" after its entries | Built. The record is true on any disk that has it, and an older disk lacks it |
| Count the 4 s from the last contact, and propose concurrently | Built. After a power loss, the seal was proposed at a median of 5.8 s (16 seeds), and now 4.0 s (22 seeds) |
| Shorten the election | Built; see catalog-consensus.md. Not timed by itself |

## A candidate that forgets a seal

A candidate that lost its disk could restart beside its partitioned home and confirm writes, while the
other candidate served the sealed copy. A quorum read at each start would close that, but would stop
writes in every minority and send 640 requests to the leader. Instead the home asks the other candidate.
A seal is finished by a candidate that has it, so if the other one has none now, none was finished. The
quorum read is the fallback. A single candidate needs no check, because no other copy could serve the seal.

## New nodes

"Joining" is stored as retired without a seal, so a seal hid it, and lifting the seal skipped the check.
A separate field would have changed the format of two files. Now the catalog refuses to seal a joining
node, and its candidate runs the check for it.

The check also exempted sealed nodes. But a sealed node may be running behind a partition, where
`cutwise_node NOT IN (...)` would silently leave out a node that it has never heard of. A new node now
waits for all, and `FORCE` is the operator's statement that the unreachable ones are off.

## Writes when both candidates are across a partition

In the fault test, four of 64 homes could not write during a partition although each had a neighbour
on its side. The candidates cannot tell this from a crash of the home, and serve the
fragment; a write acknowledged through a third neighbour would be missing from their answers.

| Safe option | Why not |
| --- | --- |
| Every neighbour is a candidate | A read on replicas then needs all neighbours, so any two adjacent crashes block grid-wide queries |
| Candidates serve only under a lease from the catalog, and a home with a quorum replaces both after it | It helps only the quorum's side, only after the lease, and takes replica reads from the other side. No old candidate would know the new list, so a home with an old disk could fork its log |

The second was built later; see healing.md.

## The order of a drop and a seal

A home dropped a dead candidate after one catalog change, while that node's seal took two. If the home died just after the drop, the other
fragment stayed unreadable. Beginning the seal 0.5 s earlier shortens that window, and passed the test once. It failed after an unrelated change of timing, when the drop
was again committed before the seal's first change. The drop now also waits for the seal, for at most 2 s. In such cases that delays
the point from which restarts are tolerated by two catalog changes.
