# The tail of first runs, and bounds for every exchange

## The problem

Generated first runs should take 1.1 times their reference time in the median, and twice at the 99th percentile. They had never run on 640 simulated nodes. Four exchanges had no flow control,
and a shuffle had never met a slow link.

Unless stated otherwise, a figure is one run in the simulation, with 2 Mbit/s and 5 ms and no CPU time. A bundle is `run.py --rows 600000 --shapes 40 --phases first`, on 640 nodes with
`--fragmented-rows 3000000`, and `cutwise-experiments trips BUNDLE /` runs it. Every answer was right, and no query was refused or timed out.

| Rounds over the reference time | Queries | Median | 90% | Worst | Above 2 |
| --- | --: | --: | --: | --: | --: |
| 64 nodes, before: seeds 77301 to 77306 | 240 | 1.19 | 1.81 | 4.99 | 14 |
| 64 nodes, after: 973457, 467734, 749276 and 838883, drawn afterwards | 160 | 1.18 | 1.65 | 2.83 | 5 |
| 640 nodes, before: 77311 | 40 | 1.26 | 2.55 | 15.3 | 8 |
| 640 nodes, after: 997422, drawn afterwards | 40 | 1.28 | 3.14 | 8.44 | 7 |

**Both targets are missed, and the rows have different seeds, so they show no gain.** The gains below are those of the same queries before and after. The second build also had other changes of the same day.

## Each change

| Change | Query | Before | After |
| --- | --- | --: | --: |
| A group may be shuffled to all homes of the query, and a union keeps equal partitions | 77311 q35, in rounds | 681 | 195 |
| | 77311 q9 | 105 | 74 |
| The periods of a frequent key do not multiply the matches of an as-of join | 77301 q2 | 2,835 in three attempts | 2,358 in two |
| A `Reduce` streams into its `Broadcast` | Those two exchanges of 77302 q18 | 143 | 86 |
| A lookup pays for storing a frame at each hop | 77304 q11 | 43 | 35 |
| A sender with most of the bytes gets the paths of a flow | `export_of_feeder` on 64 nodes, two variants | 214, 199 | 196, 189 |
| An as-of join moves only each node's nearest rows | 2,000 probes of 1.2 million rows on 32 processes: the busiest link | 118 kB | 15 kB |
| A cycle stays on its node | 4-cliques on 32 processes: the busiest link | 357 kB | 7 kB |
| Generic Join keeps the intersection of the inputs that the last variable does not change | The same: CPU time, against 0.5 s of a rewrite by degree | 1.97 s | 1.29 s |
| Bucket digests have 26 bits, and one digest of 186 bits checks the rest | 100 of 500,000 keys differ, on 32 processes: the busiest link | 317 kB | 270 kB |
| Dial's algorithm on integer lengths | The trees of 640 nodes; their busiest link has 1/123 instead of 1/124 | 35 ms | 18 to 23 ms |

The earlier figures of the last two rows are from [key-overlap.md](key-overlap.md) and [shuffle.md](shuffle.md). Three changes showed no gain on the query that suggested them: a composite key keeps its owner (77301 q5), a CTE keeps its
partitions (77311 q36, which went from 628 to 448 rounds with the same operators), and a shuffle tries one key instead of several (77311 q12, not run again).

## A shuffle on cellular links

`cutwise-experiments shuffles 1 NODES mesh ROWS real_links foreign_key` makes 27% of the links cellular and 3% satellite links. A lost packet holds up its link for three latencies, and reduces no congestion window.

A step lasted at least the mean latency, and a link's delay just covered its own. So the cellular links paced every step, also those that only fill the pipeline. But steps are not paced by a clock, and more delay costs only headers.

| Seconds of the join | 200 nodes | 640 nodes |
| --- | --: | --: |
| Before | 1.28 | 2.35 |
| 0.4 times the waves | 1.11 | |
| Steps of 6 ms, about the median latency | 1.03 | |
| That, and twice the delay on long links | 0.88 | 1.59 |
| That, with 4 and 3.5 times the delay | 0.96 | 1.65 |

We chose 2.5 times the excess over a step, which lies between the last two rows, and did not measure it again. On 640 nodes, a plain count takes 0.53 s, and the planner predicts 1.2 s for the join. Slack adds 6% of bytes.
An asynchronous shuffle was not built. A shuffle still waits for its slowest sender, as any join on its output must.

Trees that outlive a change of the link state were not built either. A message finds its way around a dead link, but that link's cycle would then slow every step, which costs more than 20 ms. The trees are computed for a
shuffle, not for a change, so a storm costs each rank at most that much for each shuffle.

## What one exchange cannot replace

| Mechanism | With it | With a `Shuffle` | Lines that would go |
| --- | --- | --- | --: |
| `ToNode`: peaks by circuit, on 16 processes | 42 rounds and 90 kB on all links | 471 rounds and 2,533 kB | About 480 |
| Threshold rounds ([shuffle.md](shuffle.md)) | 128 rounds | 270 rounds | 229 |

Both stay, and no planner constant went. None of 280 generated queries used `ToNode`. `ToHolders`, `ToOwner` and `ToNode` now share one implementation of streams between pairs, and spill.

## What failed

- **Trees that suit any sender.** If few unknown nodes have rows, we gave each node the demand of all. The packer then found a leaf that no packing helps, and used one tree: 278 and 326 rounds for `export_of_feeder`.
  The sizing pass names the sender, so its second attempt, at one round trip, is the better plan. It stays.
- **Routing a plan's transfers around each other,** in the commit of that name. Two paths of eight pinned tables took 613 and 568 rounds instead of 495 and 609. Lower rates only change the shares of a flow's paths.
- A replacement after the sizing pass counted CPU time that smaller scans save in any plan. We suspect that this restarted `trips_after_faults` at full size, and corrected it. It has one attempt on 64 nodes either way, so that is not confirmed.

## What stands in the way

| Miss | Trace and bound |
| --- | --- |
| The median | The reference takes 5 ms for a hop. The simulation's timers round a short message up to 6 ms, and a piece of the plan takes 8 ms. The 20 queries whose reference is under 1.25 round trips have a median of 1.27, and the other 140 of 1.17. |
| Keys that few nodes have most of, but many have some (997422 q7, 77311 q21) | No index covers them, so all rows are shuffled: 934 rounds for 10.5 MB in q7. The reference knows each key's nodes for free, and that of an as-of join counts neither times nor values. |
| Two large inputs meet on one node (997422 q0 and q15) | 776 and 559 rounds of a shuffle to one receiver. The planner predicted 851 and 503 in all, and priced a shuffle to all nodes higher. We did not check that price. |
| Long paths (997422 q8 and q19) | 115 rounds over 39 hops, and 134 rounds for rows that were underestimated. The reference has no time for storing a frame at each hop. |
| A path of eight pinned tables, on 64 nodes | 495, 609 and 677 rounds. One message over its narrowest cut, plus the round trip, needs 136, 132 and 260. A linear program that routes the keys of all seven at once needs 174 and 232 for the first two, without counts or latency. Our busiest link has 2.7 and 2.2 times its bytes. Joint routing needs prices on links, not rates. |
| `export_of_feeder` on 64 nodes | 0.98 s for a limit of 0.36 s: 0.16 s of the first attempt, 0.19 s of hops and 0.63 s on the links. The limit assumes 2 bytes a row and four links, whereas the rows have about 2.5 and the plan two paths. |

A table whose home has one link is still scanned there. At full size, the two queries that move such a table took 0.7 and 1.4 times their limits, and a scan on the replica of a running home would need a fence there.
