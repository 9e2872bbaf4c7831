# The holder index

## Problem

A join of two fragmented tables is only node-local if no key occurs on two nodes. Nobody declares
that, and dirty data breaks it. The engine must know exactly which keys are shared, at each query's
snapshot, without delaying writes.

## What an index covers

| Option | Assessment |
| --- | --- |
| One index for all columns that are joined to each other | Not built. A central registry makes all 1.2 million meters shared, so every join on `meter_id` would wait for about 10 MB of holder lists. |
| **One index for each pair of key expressions** | Chosen. A query consults only its own columns, and composite and computed keys need no special case. More pairs must be built. |

## Building

Bytes on the busiest link, for 24 ranks with 900 keys each on two random trees (the data of
`filters_save_bytes_and_change_no_entry`, with the first, varint-only integer encoding):

| Keys | All codes with their holders | Range and hash filters first |
| --- | --- | --- |
| Dense integers | 62,744 | 21,964 |
| Sparse integers, clustered by node | 48,123 | 14,635 |
| Hashed | 97,407 | 44,955 |

A single integer is its own code so that ranges compress. Other keys hash to 48 bits: by calculation,
40 bits would give three million keys about four false pairs of holders, each probably far apart, and
every exchange would wait for them.

With 640 nodes on 8 cores, the first query of seven shapes took at most 1.35 s, builds included.

## Pending keys

| Option | Round trips after the plan | Assessment |
| --- | --- | --- |
| Treat pending keys as shared by all nodes | One more for each join stage | Not built: a five-table join would pay it up to four times. |
| A directory of all keys on a central node | About one | Not built: its loss needs a rebuild, far beyond 5 s. |
| Resolve pending keys, then run | Two, then the plan | Used after two consecutive patches. |
| **Run at once, validate meanwhile, rerun on a conflict** | Overlapped | The default. |

The validation is rooted at the mesh's centre and not at the coordinator, which halves its depth.

Wrong guess: that validation would be nearly free. On 640 machines, joins on a column that gains new
keys took 0.63 s instead of 0.25 s. Pending keys are merged hop by hop without streaming, and whether
that or reruns cost more was not separated. This is the largest remaining fixed cost.

The largest part proved to be hops. The centre of 640 nodes is 10 hops from the farthest, so four passes
add about 40 hops to a query of 25. When it did not speculate, a rank also delayed its scans until the
last pass. Now only the exchanges wait. With that and the other changes up to `c852bea`,
`load_per_region` at peak went from 0.81 to 0.61 s, on different seeds.

| Further option | Hops, by calculation | Why it was not built |
| --- | --- | --- |
| As it is | About 60 | |
| Resolve pending keys with the neighbours, and speculate on the result | About 45 | One key that moved farther discards the run, and a query at peak sees hundreds of moved keys |
| A directory of all keys at the centre, with these passes as the fallback | About 40 | A second index to build and keep current, for queries that do not set the p99 |
| Nodes claim key ranges, and new keys inside a claim are not pending | 25 at best | Text and hashed keys have no ranges, and one key outside a claim needs all passes |

## Faults found by tests

- A patch listed a rank that had lost its epoch and no longer held the key, because other holders
  reported their old lists. They would have waited for its message forever.
- The planner assumed that the owner of a composite key holds each part of it, and that an owner still
  holds a key in a second index after deleting it. The differential test found both.
- A dangling reference that every node held sent each join through the tree, although it matched
  nothing. A widespread key now records its sides.

## Persistence

Indexes are not written to disk. The part that cannot be derived from a fragment is small, and is
copied to the first replica candidate. `failover_and_restart_reuse_the_epoch` checks that a query after
either moves under half the bytes of a build. After a restart of all nodes, indexes are built again.

## Known weakness

When keys are shared between random pairs, every pair of nodes exchanges one small routed message. On
64 machines with about 10,000 such keys, a join took 0.5 s, with frames of about 60 bytes. See
retry-scheduling.md for what reduced their headers.
