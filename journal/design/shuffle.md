# One exchange by key, to all nodes

## The problem

A join or a group without locality sent its rows to one node, or to 24 in individually routed messages. On the 640-node mesh, one link then carried
an eighth or a seventeenth of all bytes. Small clusters hide this.

All figures are first runs in the simulation, with 2 Mbit/s and 5 ms, so they have no CPU time. The command is `cutwise-experiments shuffles SEED 640 mesh 5000`.
Seed 1 served for tuning. Seed 9041 was drawn afterwards.

| Query, in rounds | Seed 1: before | After | Seed 9041: before | After |
| --- | --: | --: | --: | --: |
| A plain count, for comparison | 34 | | 31 | 31 |
| Foreign-key join | 637 | 141 | 641 | 133 |
| `GROUP BY ... HAVING` | 543 | 124 | 527 | 127 |
| Greatest of uniform groups | 654 | 139 | 636 | 127 |
| Window | 597 | 142 | 596 | 129 |
| Band without a key | 2,131 | 142 | 1,678 | 131 |
| Band with a key of 200 values | 874 | 142 | 569 | 133 |

Apart from the 124, the figures of seed 1 precede the choice of the step size below. With 1,000 rows a node on the grid, the join went from 449 to 183 and the band from 773 to 184.
The groups there stayed with a `Reduce`, and took 236 rounds instead of 200, which we did not explain. The line is bound by distance, and its join is unchanged.

## Trees

A plan cannot carry 640 trees: they would take 87 kB. So every rank computes them from the dead and slow links, and a process keeps the last eight results.
A tree has the shortest paths under lengths that rise with the load of the trees before it. The cells have the busiest link's share of all bytes on two meshes.

| Receivers | Passes | Length of a link | Share | Depth | CPU time |
| --- | --: | --- | --- | --: | --: |
| The 64 with most links | 4 | 1 + 32 load^4 | 1/66, 1/64 | 21 | 14 ms |
| 256 | 1 | 1 + 32 load^8 | 1/113, 1/91 | 25 | 14 ms |
| 256 | 4 | the same | 1/117, 1/94 | 26 | 56 ms |
| All | 1 | 1 + 8 load^2 | 1/97, 1/84 | 19 | 35 ms |
| **All** | **1** | **1 + 16 load^16** | **1/124, 1/108** | **26** | **35 ms** |
| All | 4 | 1 + 32 load^8 | 1/132, 1/116 | 23 | 144 ms |

A wrong guess: that a few hundred hubs would receive as well as all nodes. They cost 10 to 18%.

## Steps

The trees share links in cycles, so a link cannot wait for all its inputs, as it does in a `Reduce`. We considered two designs, and built the second.

- A relay sends whenever a link is free. That merges only rows that happen to meet, needs an end marker for each tree, and can deadlock under flow control. Its messages depend on timing, so a resumed job could not send digests.
- All trees advance in steps, offset by their depth. Both ends of a link know every message in advance. The price is that all wait for the slowest sender, and that filling the pipeline takes about 30 rounds.

| Bytes of a step on the busiest link | A quarter of a frame | Half a frame | **One frame** |
| --- | --: | --: | --: |
| `GROUP BY ... HAVING`, rounds | 201 | 139 | **124** |

Another wrong guess: that shorter steps would fill the pipeline sooner. A step takes at least a round, whatever it carries. We did not try longer steps than one frame.

## Ranges without statistics

Ranges keep the gaps between sorted keys small, but need splitters, and so a sample and a round trip, or estimates that may be wrong. A hash needs neither, but a message then has
a random subset of the keys. With 640 partitions and 50 waves, that costs about 9 bits a key on a busy link.

Consecutive keys instead take the slots in turn, rotated by a hash in each period. That balances like a hash, and is invertible. A message numbers only the keys of its own slots,
and so has the gaps of a sorted list. Two pinned sets of 2 million keys move 1.09 times their entropy, as they did with the duplex join's ranges. We did not measure it apart from the rest.
Text keys, and keys with a large common divisor, do not gain.

The rows of one key share a wave. A sender deals a key that is frequent among its own rows to all waves. But 200 equally frequent keys made the steps unequal, and took 265 rounds, where ranges of time take half.
The planner now prices that. Seed 9041 showed this, so that cell is not of an unseen seed.

## What it replaced

| Mechanism | Measurement | Result |
| --- | --- | --- |
| The routed `Shuffle`, its 24 receivers, its rounds of acknowledgements, and its rule of one key for each receiver | Above | Deleted |
| The duplex join: its predicates, 64 periods, and its need for an integer key with a known range | Across 1 to 4 links: 6.90, 3.49, 2.35 and 1.78 s before; 6.91, 3.48, 2.34 and 1.78 s after | Deleted. The switch `duplex_join` allows a shuffle to two homes. |
| The acknowledgements of a spilled `Broadcast` | | Deleted. It uses the credits of `Reduce` and `Shuffle`. |
| Threshold rounds | Zipf groups with 25,000 rows a node: 128 rounds and 2 kB on the busiest link, against 270 rounds and 254 kB. With 5,000 rows, the planner prefers the shuffle, at 126 rounds. | Kept |
| `ToNode` | Not measured. It moves few rows between neighbours, whereas a shuffle sends on every link in every step. | Kept |

`ToNode`, `ToHolders` and `ToOwner` still hold their rows in memory. If those do not fit, the query runs again without them, instead of failing with `53200`.

## Further changes, each by itself

The rows with the full-size workload's names use its meters, registry and invoices on 640 simulated nodes, with two readings for each meter.

| Change | Query | Before | After |
| --- | --- | --: | --: |
| A long gather is a shuffle to one receiver | `monthly_total_per_meter` | 1,731 | 702 |
| The shuffle | `load_per_meter_model` | 3,421 | 2,819 |
| | `billing_reconciliation` | 2,350 | 2,119 |
| | `debt_per_region` | 2,097 | 2,090 |
| A lookup is priced at the replica of a home with one link | `load_per_meter_model` | 2,819 | 1,506 |
| That, with the planner's other changes of the same time | `billing_reconciliation` | 2,119 | 1,925 |
| | `debt_per_region` | 2,090 | 1,764 |
| The keys of all edges leave at once | A path of eight pinned tables, whose busiest link needs about 310 rounds | 620 | 389 |
| One bound for each operand replaces a minimum and a maximum for each key | A sum of products of two pinned tables | 585 | 586 |

The last gained nothing there, because that plan is a `Lookup` of whole rows. A test shows that the extremes are gone from a factored plan; its rounds were not measured.
A band's second end is no longer sent. Size reports allow for a batch's headers, so one row causes none, and relays merge the others. Neither was measured by itself.

## What stands in the way

[A later entry](first-run-tail.md) has the streamed broadcast, slow links, and spilling in the other exchanges.

- **Tables behind one link.** A shuffle sends the registry's rows over its only link at their entropy, 21 bits each. The limit assumes 5 bits, by a static function and set reconciliation, which is not built. The neighbour has a replica and three
  more links, so running the whole scan there would gain up to a factor of 3. Only a `Lookup` does that.
- **No priority within a query.** In `billing_reconciliation`, 343 kB of keys on the critical path share the invoices' link with 834 kB that are needed last.
- **A `Reduce` does not stream into its `Broadcast`.** That is not built. It would gain up to a factor of 2 where every node has most keys.
- `count(DISTINCT customer) ... GROUP BY day` still sorts by its first column instead of its widest.
