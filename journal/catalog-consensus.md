# Consensus for the catalog

## Problem

The catalog must survive the loss of any node, and a voter may return with an old or empty disk. Raft assumes
that this never happens: such a voter can vote twice, or form a majority with two voters that missed a commit.

## Library

`raft` 0.7 has no I/O of its own, which suits a simulation, but it needs generated protobuf code. It was not
built. `openraft` 0.10 is pure Rust and reads time from Tokio. It draws random numbers only for the election
timeout, so each voter gets a different range that holds one value, and runs on a paused clock repeat.

## Recovery of a voter

These options were compared by argument; only the last was built.

| Option | Outcome |
| --- | --- |
| Trust a disk that is not empty | An older copy looks valid. |
| Do not vote until a leader has sent its log | After a restart of the whole cluster there is no leader, and nobody may vote. |
| The same, with a timeout | Unsafe in just the case that it is for, when the current voters are down. |
| Read the stored state of three of the four other voters, and adopt the highest vote and log | Chosen. Those three meet every majority that the voter was part of. They answer from disk, so no leader is needed. |

The price is that DDL needs four of five voters after a restart of the whole cluster, not three. With three
voters the rule would need all of them, so there a voter with a stored state proceeds with one other after 10 s.
A change can then be lost if one voter is down, one missed the change and the third has an old disk.

Recovery also misses a vote or an acknowledgement that is known only to a candidate or leader which the voter
cannot reach while it recovers. No test has produced that.

`a_voter_with_an_old_disk_forms_no_majority_with_stale_voters` checks the basic case, and
`acknowledged_changes_survive_random_faults` rolls disks back while proposals are in flight.

## Start-up without consensus

Every node derives version 1 from its files, so nothing is flooded when 1,000 nodes start. The derivation
must then be cheap. Two replica candidates should stay connected without their home; a search for each home would
visit every link 1,000 times on each node, so one pass finds the biconnected components instead.

The first fingerprint of version 1 was computed before the initial tables were added. A node with a reordered
`schema.sql` would have used other table identifiers than its neighbours without notice. The fingerprint is now
computed when the catalog starts, and such a node does not serve.
