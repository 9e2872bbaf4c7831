# Windows that end now

## Problem

Every window of the full-size workload ended before its writes, so its queries skipped fences and the search for new keys. An operator's last hour ends now.

## The release

A fence lasted a round trip between the coordinator and the farthest rank. A rank needs to know only that all others have pinned, so a parent now releases a child
as soon as everything outside that child's subtree has pinned. That takes the same messages. Every rank is released after the last pin, so all fences cover that instant.
The planted fault `early-release`, which does not wait for the child's siblings, is caught by the schedule `narrow-fences`.
