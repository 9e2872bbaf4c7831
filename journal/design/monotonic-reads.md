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

The first version answered from the confirmed entries after 1.5 s and documented the exception. That
is a wrong answer, so the home now refuses, and the work went into refusing little.

- Only an entry that was sent is in doubt, and only for its own tables.
- A candidate with a full disk never confirms. Plain refusal would have let that one fault block every
  query on a leaf's table, so candidates report the last entry that a query has read on them.
- A ping before the entry keeps it from being sent over a dead link.

The table is from three stores under a paused clock, with links of 5 ms and a disk latency of 4 ms. The
home writes once a second, and is isolated at 100 evenly spaced times between two writes.

| Option | Isolations that leave the table refused | Unfenced write |
| --- | ---: | ---: |
| No ping | 100 | 20 ms |
| A ping if the link has been silent for 0.5 s | 22 | 20 ms |
| A ping if the session has been idle for 20 ms, during the home's sync | 1 | 28 ms |

At peak, fences put the p99 of writes at 237 ms against a target of 250 ms, which leaves no room for
8 ms more. So the third option is the rule, and the second applies for 5 s after a write has waited for
a fence. A client that writes without pause always has an entry in flight, and no option helps it.

## Parallel syncs: a wrong guess

The first version (commit c2d6f39) sent an entry while the home was still syncing it, to save one
sync. Simulation seed 1165 broke it: the home's sync failed, a query read the entry, and then the
candidate's disk was erased. A write that had been read was gone after the loss of one disk. A power
loss on the home opens the same window.

Entries are now sent after the home's sync, so whatever a query can read is on two disks. The price
is one more `fdatasync` in sequence: 3.9 ms at the median and 8.8 ms at p99, on a shared and busy
machine. Single-row inserts over a 5 ms link took 18 ms at the median before the change. write-confirmation.md
has the design that overlaps the syncs safely.

## A suspended machine

Two checks need an upper bound on elapsed time: the age of a sent entry, and the duration of a query's
pins. `CLOCK_MONOTONIC` stops during a suspension, so both also read `CLOCK_BOOTTIME`. Every other timer
is safe if it runs long. A check without any clock would cost each query a second round trip.
