# New keys

## Problem

With the protocol of [first-runs.md](first-runs.md#one-round-trip-while-keys-are-added), every query sent all keys of the last seconds
to the leader, and one key from a distant node made every query of those seconds run twice. Under 20,000 new keys a second, a join
took 0.24 s instead of 0.08 s, and with random keys 19 s. The two designs in which a write resolves its own keys had been
rejected by calculation only.

## Designs

All four are in commit `bb5b9db`, where `CUTWISE_NEW_KEY_DESIGN` selects one and `CUTWISE_SEARCH_HOPS` the reach of the nearby search.

| Design | A write with a new key | A query |
| --- | --- | --- |
| Query side | Does nothing | Searches nearby for all keys since the epoch, and has the leader check them |
| Registered holders | Waits until the leader and the other holders have recorded it | Searches and checks only the keys whose registration is under way |
| Owners | Waits for its claim at the leader. The first claimant owns the key, and is told only of a new sender | Claimants send their keys to the owners, which return the holders, in two rounds |
| **Background registration** | Registers it as above, but does not wait | As for registered holders |

Two deviations from the starting designs made them share the machinery:

- **A checksum replaces the fences.** Each rank adds a hash of each of its new entries, with factors that cancel only if all listed
  ranks have the same entry. The rank that registered a key last knows all its holders, so agreement implies completeness. No
  answer then depends on a timeout, a restart or a failover. Fences would only add to the write latencies below.
- **Owners return holder lists, not rows.** A row that moves to the owner of its meter is no longer on a holder of its feeder, so
  the next join could not use an index. Moving rows to owners would save the two rounds, and was not built.

## Comparison

`compare-new-keys 640 KIND DISTANT 10 1` in that commit: the real code on 640 simulated nodes, in which computation takes no time. Each
node inserts 30 rows a second. One insert in ten has two new keys and one of another node. Five five-table joins run each second.
Each row is one run of 100 queries and 12,800 writes, on the seed that was used for tuning.

| Keys | Design | Query p50, p99 (ms) | Rounds p50 | Write p99, maximum (ms) | Median and busiest link (kB/s) |
| --- | --- | --- | --- | --- | --- |
| None are new | | 187, 202 | 30.9 | 179, 201 | 2.3, 4.0 |
| Sequential | Query side, two hops | 213, 236 | 35.4 | 178, 197 | 4.9, 8.8 |
| | Query side, one hop | 201, 223 | 33.3 | 178, 199 | 3.8, 7.4 |
| | Registered holders | 199, 216 | 33.1 | 239, 314 | 3.7, 8.9 |
| | The same without a search | 317, 357 | 53.8 | 239, 310 | 2.8, 9.8 |
| | Owners | 199, 221 | 33.0 | 228, 304 | 3.7, 8.8 |
| | **Background** | 199, 216 | 33.1 | 178, 199 | 3.7, 8.9 |
| Text | Query side, two hops | 219, 254 | 36.6 | 180, 209 | 5.3, 12.6 |
| | Query side, one hop | 207, 248 | 34.5 | 179, 205 | 3.9, 11.1 |
| | Registered holders | 199, 217 | 33.1 | 238, 312 | 3.8, 9.7 |
| | Owners | 200, 370 | 33.0 | 228, 312 | 3.9, 9.5 |
| | **Background** | 199, 217 | 33.1 | 178, 199 | 3.8, 9.7 |
| Random | Query side, two hops | 221, 411 | 36.8 | 182, 201 | 5.8, 21.9 |
| | Query side, one hop | 207, 381 | 34.5 | 180, 199 | 4.3, 19.6 |
| | Registered holders | 201, 381 | 33.2 | 234, 312 | 4.2, 16.9 |
| | Owners | 213, 482 | 35.1 | 228, 313 | 4.2, 16.0 |
| | **Background** | 201, 381 | 33.2 | 179, 199 | 4.2, 16.9 |
| Sequential, one moved key in 20 from a random node | Query side, two hops | 379, 423 | 63.7 | 179, 200 | 5.1, 10.6 |
| | Registered holders | 246, 404 | 40.1 | 244, 386 | 4.0, 9.7 |
| | Owners | 316, 478 | 48.7 | 231, 383 | 4.1, 9.4 |
| | **Background** | 245, 404 | 40.1 | 178, 198 | 4.1, 9.7 |

Waiting gains nothing: on 640 nodes some registration is always under way, so a query needs the search either way.
With fences it might not, which would save 2 rounds of 33 and put the p99 of writes above 250 ms.

Wrong guess: that the protocol explained 40 rounds against a bound of 26. It cost 4.5, and half of that was the search's second hop.
Registration pays for text and random keys, for distant holders, under churn, and in queries without the leader.

The first build ran over 1% of its queries twice. Probably a query reached the old holder before its notice, and the new one after the
confirmation, because paths in a tree differ by more than the holders' distance. A shared key now stays pending for 60 ms longer, which removed them.

## Queries without the leader

On 640 nodes, a self-join of a table with four homes took 52 rounds with writes and 27 without, because the root of its tree has no
directory. The checksum needs none, so such a query now takes further passes only while one of its own homes has a pending key.
`registered_key_costs_no_further_rounds` checks that on a ring of 20. That self-join was not timed again.

## Key churn

`key_churn.py` adds 20,000 keys a second and deletes as many. Each cell is one run on one 8-core machine, most of them beside other
work. CPU time includes the writes, and is that of the median and of the busiest node.

| 16 nodes, each build with the changes above it | Sequential keys: join | CPU | Random keys: join | CPU |
| --- | --- | --- | --- | --- |
| Without writes | 0.08 s | | 0.09 s | |
| Query side (`5ea1b92`) | 0.24 to 0.29 s | 2.7%, 4.1% | 15 to 20 s | 4.6%, 6.8% |
| Registration; a refresh names registered keys by their number of calls; directories of 24 MB | 0.12 s | 2.5%, 5.9% | 13 s in the first minute | 4.3%, 13% |
| Deleted keys are indexes into the directory; a new epoch inherits calls by reference; 192 kB of pending keys | | | 1.9 s, then 0.84 s | 4.7%, 15% |

Those runs began without shared keys, so the join without writes also had a cheaper local join. The benchmark now begins with them. On `259459b`:

| Keys and nodes | Minutes | Join without and with writes | Rounds | CPU | Largest index memory |
| --- | --- | --- | --- | --- | --- |
| Sequential, 16 | 15 | 0.089 s; 0.11 to 0.16 s, median 0.13 s | 13; 15 to 18 | 4.0%, 6.8% | 56 to 88 MB, without a trend |
| Text that ends in a number, 16 | 3 | 0.22 s; 0.24 s | 13; 15 to 18 | 6.3%, 9.2% | 59 to 63 MB |
| Random, 16 | 3 | 0.41 s; 4.4 s in the first minute, then 0.9 to 1.0 s | 68; 114 to 122 | 6.4%, 23% | 67 to 75 MB |
| Sequential, 640 with 10,000 keys each | 2 | Not valid: the machine was overloaded | 31; 36 | 0.7%, 10 to 11% | 94 to 97 MB |
| The same on `5ea1b92`, with the query side alone | 1 | Not valid | 31; 41 | 0.7%, 1.5% | 95 MB |

Two targets are missed:

- **5% of a core on any node.** The leader handles every new key, and on 640 nodes 1,280 calls a second. Registration moved that work
  out of the queries, but raised the busiest node from 1.5% to 10%, so only the query side meets this target. Sorted layers instead of a hash table, and merging by runs, made no measurable difference
  on 16 nodes. Relays that combine calls, or a directory that is partitioned by key, were not built.
- **Joins at most 1.2 times as long.** Two neighbours of a node often gain its next key before it does. Only a search of two hops finds
  that, and its four rounds are a third of this join.

## Background work

Seed 826418 has 32 tables. On 128 nodes its statistics ended 9 s after the start, and its indexes 51 s after it. They were built one at a time.

| Cause | Change | Gain |
| --- | --- | --- |
| Twenty small builds of 0.4 to 4 s each waited for round trips, six of them behind one of 16 s | Four builds at a time, smallest first | Not measured alone. On 640 nodes of one machine, with the default number of rows, domains ended after 35 s, all but one index after 55 s, and that one after 84 s |
| That one had a composite key, whose hashes did not compress | The last column of a composite key, or the final digits of a text, are added to the hash of the rest | That build was not timed again. Under churn, text keys now send as few bytes as sequential ones |
| Each node sent all its keys to its replica, one piece at a time | The replica reads them from its own rows, and checksums of buckets find the differences | 159 s to 72 s, for 32 million random keys on 16 nodes |

A declared key whose values are mostly shared at random still takes 27 to 55 s (seed 7305, 16 nodes). It is built last.

## Faults

`first_join.py`, one run on `5726bf8`, beside other work. Each cell has the first and the second join, in seconds. No link failed during the builds.

| Keys | After the load | A crash | A restart of all nodes | A blackout, with nodes that stay off |
| --- | --- | --- | --- | --- |
| 2 million clustered, on each of 16 nodes | 0.77, 0.59 | 0.62, 0.86 | 1.22, 0.66 | 0.61, 0.42 |
| 2 million random | 0.63, 0.67 | 0.88, 0.72 | 0.98, 0.88 | 0.54, 0.56 |
| 10 million clustered, on a ring of 4 | 0.73, 0.74 | 0.86, 0.73 | 0.85, 0.57 | 0.98, 0.74 |

One earlier pair after a blackout, on a fully loaded machine, took 2.04 s and 0.83 s. No writes ran in these runs.
