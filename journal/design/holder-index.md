# The holder index

[first-runs.md](first-runs.md) revises what an index covers, when a query waits, and how pending keys are checked.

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

Version 0.1.0 kept indexes in memory, with a copy of the holder lists on the first replica candidate. A restart of
all nodes rebuilt them, in 36 to 41 s for 16 nodes with 2 million random keys each, and any restart read all keys again.

| Option | Assessment |
| --- | --- |
| Save the holder lists and the row-id watermarks | Not built. After a restore from backups, ids are reused and deleted rows return, so an unpublished key would count as private. It also still reads the fragment. |
| A log of changes for each index, without a sync | Not built. After a power loss, the nodes would have no epoch in common. |
| **A manifest for each epoch that names segments by content, and layers of keys named by hash** | Chosen. That join takes 0.94 to 1.16 s after a restart. Each epoch costs a node one sync, and one for each new large layer. |

The keys are read into the memory budget instead of being mapped, so one checksum at the load covers every later lookup.
A key takes 9 bytes instead of 16. The cost of the syncs at peak on 640 nodes was not measured.

Remaining weaknesses, which cost time only: a blackout during a refresh can leave two epochs and so a build; a replica's
copy is not saved, so a large node that stays off after a blackout causes a build; and a node that missed an epoch reads its keys again.

## One node with most keys

The root of a tree sends no keys, so a node with twice the keys of all others becomes the root of every tree of a build. For a
fragmented model of 60 million rows on one node, a start that builds the index takes 5.1 to 6.9 s of CPU, against 0.15 s for a pinned
model. A query after a restart takes 0.23 to 0.26 s, and after a write 0.11 to 0.30 s
(`benchmarks/generated/marginals.py --fragmented`, three shapes, three seeds, two nodes on one core).

## Not waiting for a build

A query waits 1.5 s for a build, or half the predicted time of the best plan without the index, and then runs that plan.
No gain was measured. In 57 first runs of three generated workloads on 16 nodes, the times with and without the rule differed by at most
0.2 s; only three took over 1.5 s, and one of those timed out either way. An unfiltered join on 32 million random keys still waits 39 s for
its build, so it misses the target of 5 s. A join with one in 1,009 of those keys fell from 35 to 0.8 s before the wait ends, so that gain
is the planner's. Its second run takes 0.74 to 0.82 s, against 0.12 s with the index in 0.1.0.

## Known weakness

When keys are shared between random pairs, every pair of nodes exchanges one small routed message. On
64 machines with about 10,000 such keys, a join took 0.5 s, with frames of about 60 bytes. See
retry-scheduling.md for what reduced their headers.
