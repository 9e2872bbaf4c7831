# First runs

## Problem

An ad-hoc query is usually the first of its shape. On 640 nodes, release d0c88f3 took a median of 0.99 s for the first runs of a
generated workload, against 0.66 s later. Three things caused that, and one more slowed every run:

- An index covered one pair of columns, and was built when a query needed it. The query waited at least 1.5 s.
- Tables under 50,000 rows a fragment had no statistics until a query asked.
- A `Lookup` was charged a fifth of filling its slices.
- A new key that two nodes shared cost four passes over the mesh.

## Result

Generated workloads, with writes that add join values. Each figure is one run. The later build also has the sizing pass and
the rewrites that landed beside this work, so these are not the gains of this work alone. The seeds were used for tuning.

| Run | First run, median | Over a later run, median and worst | Above 3x the reference time |
| --- | --- | --- | --- |
| Seed 9301, 16 nodes | 0.36 s to 0.16 s | 1.42 and 16.9 to 1.00 and 2.1 | 23 to 10 of 49 |
| Seed 9302, 16 nodes, 32 tables | 0.11 s to 0.10 s | 1.07 and 5.6 to 1.05 and 2.7 | 12 to 6 of 47 |
| Seed 9313, 640 nodes on ten machines | 0.99 s to 0.66 s | 1.36 to 1.13, worst 4.0 | 24 to 14 of 50 |
| Reference mix, 640 nodes | 0.59 s to 0.31 s | | |

The 16-node runs are `run.py --nodes 16 --rows 2000000 --max-reference 1`, two at a time on 8 cores, before the directory below
existed. Background work ended 16 s and 34 s after the start, against 9 s.

`benchmarks/reference.sh 32 500000 --scenario shapes,peak`, one run of each build, all three at once on 8 cores:

| Build | Slowest first run | Peak p50 and p99 | Load class at peak | Write p99 | CPU time |
| --- | --- | --- | --- | --- | --- |
| d0c88f3 | 0.69 s | 0.16 s, 0.54 s | 0.26 s | 128 ms | 49.0 s |
| Domains, the setup rule and the guess | 1.18 s | 0.15 s, 0.36 s | 0.18 s | 140 ms | 52.5 s |
| Also the directory and the corrected price of a lookup | 0.55 s | 0.14 s, 0.34 s | 0.16 s | 139 ms | 51.0 s |

## Finding domains

[holder-index.md](holder-index.md) rejected one index for all joined columns, because a registry makes every key shared.
Leaving out tables with one home removes that objection. Pairs do not scale: ten columns have 45, each with its own refresh.

| Option | Assessment |
| --- | --- |
| Names and declarations only | Not built. Generated schemas and real ones name a reference after its role. |
| Compare the columns' HyperLogLog sketches | Not built. With 6.5% error they cannot see a column that has 1% of another's values, nor whether the values are on the same nodes. |
| All mostly private columns in one index | Not built. Unrelated dense integers collide, and every unique row number would be indexed. |
| **Three homes look up 64 values of each column in the others** | Chosen. It measures what the index exploits, and no value crosses a link. |

## Waiting

One rule replaces two amortization counts, a tolerable time, a largest shared fill and the 1.5 s wait: a query pays its whole setup,
and a second planning after the answer starts what later runs would repay. A ledger of savings for each index was not built. With
15 expected runs, the first run already starts every fill that the old rule made it wait for.

Wrong guess: that a cold lookup sends its slices' bytes twice, as keys out and rows back. A response refers to keys by position, so
they cross once. With the doubled price, `load_per_meter_model` sent 1.2 million groups to the registry in 12.2 s, where filling the
slices had taken 3.6 s. Halving the price did not change that plan: the keys were still priced as a random sample, where each node has dense lots of
them. A lookup now takes their size from the holder index. That first run still decides the p99 of the mix. Filling a registry's slices before any query would
remove it, but would copy rows to every node that nobody has asked for.

## One round trip while keys are added

[new-keys.md](new-keys.md) builds and measures the designs that are only calculated here.

| Option | Hops on 640 nodes, by calculation | Assessment |
| --- | --- | --- |
| Broadcast the pending keys, collect replies, send corrections | About 60 | The old protocol, and still the fallback. |
| A write registers its new keys with their holders, or claims them at a directory node, before it is visible | 30 | Neither was built. Each adds at least a round trip to the centre, about 0.1 s, to a write whose p99 is already at its target, and puts the index into the path of fences. |
| Guess the holders from two hops around, and check as before | About 50 | Built first. The check, not the plan, is then the critical path. |
| **That guess, checked against a directory on the leader** | About 35; about 50 for distant holders | Chosen. Writes are unchanged, and a lost directory costs only time. |

Both parts had been rejected separately. The guess fails on one distant key, but then costs no more than waiting did. The directory
seemed a second index, but a fold already brings every changed entry to the leader.

In the reference mix on 640 nodes, `load_per_region` fell from 82 to 40 rounds and `load_per_substation` from 56 to 38, with a bound of 26.
At peak, with an eighth of a core for each node, the load class went only from 0.72 s to 0.63 s, and the p99 of writes rose from 0.28 s to 0.39 s;
the cause of that rise was not separated. On a simulated ring of 20, a key from a neighbour adds 6 rounds and one from the far side 21.

Wrong guess: that only moved keys matter. A node's first NULL, or first row of a widespread key, also failed the check. Generated
queries took 80 to 110 rounds with writes and 50 to 58 without, probably for that reason. Both cases now pass it.

## Upkeep

| Change | Before | After |
| --- | --- | --- |
| Holder maps as sorted arrays over distinct lists, merged off the network thread | 96 bytes a shared key, and link failures during builds | 12 bytes |
| A fold is limited by its bytes, in proportion to the index | A rebuild above 20,000 keys | Up to 2 million keys that compress |
| A column is read again after it changed by a quarter | Deleted keys stayed for good | Bounded memory, in `stored_metadata.rs` |

A count of rows for each key would find deleted keys at once, but every delete would have to read its rows' keys, and a count is
not validated by content.

## Faults found by tests

- A node with NULL in another column of the domain waited for a partner's NULL group, which was never sent. The differential test
  found it in one query of 150; the simulation, which has no NULL keys, did not.
- A column joined a domain while few nodes had its values, and then gained the same values on every node. Each of those nodes counted
  the keys as widespread in all columns of the domain, so the planner gave up the index, and joins saturated the links. The history
  test found it. A node now counts only the columns in which it holds a key, and such a column leaves the domain.
  Under the churn schedule on 24 nodes, the share of required queries that succeed went from 68% to 100%.
