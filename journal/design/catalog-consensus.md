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

The price is that DDL needs four of five voters after a restart of the whole cluster, not three. Three
cannot be safe: two may have missed a change, and the third may have an old disk.

With three voters the rule needs all of them. The first version proceeded with one other after 10 s, which
could lose a change. Now a dead voter loses its vote as soon as it is sealed. Both survivors were needed
anyway, and of two voters each has every change, so they can recover from each other.

## Voters that stay off after a blackout

With two of five voters dead, a restart of the others stopped DDL for good, and with it the reads of sealed
fragments and a replacement's new address. The options were compared by argument:

| Option | Outcome |
| --- | --- |
| Retire a dead voter sooner | No help if both die at once, or in the blackout. |
| Let three of five recover after a timeout | Unsafe, as above. |
| Let an operator declare the other two lost | Built, for clusters of 3, 5 or 7 nodes. It needs a person, and trusts the remaining disks. |
| More voters | Chosen. A voter reads half of the voters, so an even count recovers with a bare majority: five of eight, where nine would need six. |

The leader sends seven heartbeats instead of four, and a change needs the fifth acknowledgement instead of the
third. Voters replay old log entries, so an old catalog keeps five until a committed `ExtendVoters`. A new cluster
starts with eight and has another fingerprint, so that a node with an empty disk gets a snapshot of an upgraded
catalog and does not replay its changes on a different version 1.

## A forgotten acknowledgement

Reading three voters misses what only the fourth knows. A leader can count an acknowledgement, be cut off
while that voter loses its disk and recovers, and then complete its majority with one more follower. Random
schedules never produced this. A directed test did at once, with two different catalogs of version 2.

| Option | Outcome |
| --- | --- |
| Read all four | One dead voter blocks every restart. |
| Wait until old acknowledgements expire | Adds seconds to each such recovery, and makes consensus depend on clocks. |
| Force a new term on everyone | An election at each restart beside a dead voter. |
| The three refuse the current terms of the fourth only | Chosen. It costs one more round, and an election only if the fourth later campaigns. |

The refusal first carried a vote for the refusing voter. When that vote came back to it, the library did
not step down, and panicked (seeds 32 and 410071). It now names no node.

## Mismatches with the library

- A follower waits for the leader's lease and then for the election timeout, and the lease equals the
  timeout. Failover therefore began after 6 to 10 heartbeats instead of the intended 3 to 5. It is now 4 to 6.
- `Raft::initialize` gives the first entry a different identifier on each voter. If the first leader died
  while replacing those entries, no other voter ever campaigned (seed 422161). All voters now start from
  the same entry.
- The storage contracts hold: writes are ordered, a vote is durable on return, and a snapshot is durable
  before its entries are purged. The commit index is not stored, which is allowed because versions are read
  through `ensure_linearizable` and a node's catalog never goes back.

## Tests

`a_voter_with_an_old_disk_forms_no_majority_with_stale_voters` checks the basic case, and
`acknowledged_changes_survive_random_faults` rolls disks back while proposals are in flight.

## Start-up without consensus

Every node derives version 1 from its files, so nothing is flooded when 1,000 nodes start. The derivation
must then be cheap. Two replica candidates should stay connected without their home; a search for each home would
visit every link 1,000 times on each node, so one pass finds the biconnected components instead.

The first fingerprint of version 1 was computed before the initial tables were added. A node with a reordered
`schema.sql` would have used other table identifiers than its neighbours without notice. The fingerprint is now
computed when the catalog starts, and such a node does not serve.
