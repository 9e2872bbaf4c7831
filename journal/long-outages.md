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
