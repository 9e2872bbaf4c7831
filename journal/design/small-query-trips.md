# The trips of a small query

## Problem

At full size, queries over recent windows took 0.29 s in the median against a round trip of 0.11 s, and five shapes took 0.45 to 0.55 s.

## What the traces showed

| Shapes | Messages on the critical path | Cause |
| --- | --: | --- |
| `top_meters`, `most_loaded_feeders`, `voltage_sags_per_substation`, `silent_meters_per_tariff` | 46 to 58 | The directory of the meters' index had over 2 MB, so it was filled only once the index gained keys. Until then, each check took three passes |
| `three_linked_faults` | 34 | 56 ms of planning, and one node's disk |
| Other shapes with a holder index | 21 to 34 | In about half of them, the check at the leader ended after the rows |
| Shapes without an index | 22 to 26 | None. They took 0.23 s, because a hop of 5 ms took 7.3 ms in the median and 8.9 ms on average |

**A wrong guess:** that the four slowest shapes had threshold rounds or other extra exchanges. They were four of five consecutive queries, in the first seconds of the writes,
and two of them took 0.31 and 0.32 s in the next scenario.

## Options

`cutwise-experiments trips` ran the first 45 recent queries of a grid with 640 simulated nodes (`--seed 11 --weeks 2 --min-rows 3000 --max-rows 60000`). Their bound is 22 to 26 rounds.
The simulation rounds each hop up to 6 ms or more, so a query without any exchange but the last takes 29 to 34.

| Option | Median, mean rounds | Decision |
| --- | --- | --- |
| Before | 38.8, 38.4 | |
| **Fill a domain's directory after its build, at any size** | Unchanged: these directories are small | Kept. It deletes `MAX_EAGER_BYTES`, and costs background traffic on tables that never gain a key |
| **Sum the agreement checksum up the control tree as well** | 36.2, 36.4 | Kept. It costs one message of about 10 bytes on each node |
| Also send the plan in pieces of 170 bytes instead of 400 | 37.4, 37.4 | Rejected. The link coalesces frames of under 256 bytes into one packet, which is stored and forwarded whole |
| A digest for a known tree, or a dictionary across shapes | Not built | The header has 120 bytes, and a first plan 160 to 580. At most 1 ms a hop is left |
| Only the direct sum, with the leader's check as its fallback | Not built | A wrong guess would cost a further round trip, and those queries set the p99 |
| One round of the nearby search instead of two | Not built | It misses the third holder of a key, by calculation in 1% of the calm queries. Each would run twice, to save the others 7 ms |

The direct sum needs no directory. The rank that registered a key last has learned all its holders, so agreement among the listed ranks proves the entry.
A rank with a pending key waits for its own registration, which is under way already, and compares the answer with its guess. Anything else, such as a bulk load or a replica's
rank, leaves the decision to the leader as before.

## At full size

With both changes, on another seed and other machines, no recent query took over 0.39 s, and none had over two passes. **The median did not improve:** 0.31 s against 0.29 s.
The queries with an index had 20 to 31 messages on their paths, as the simulation predicts, but several consecutive hops of 20 to 110 ms, mostly around the nearby search.
Two queries without an index took 0.21 s, and send a seventh of the bytes. We suspect that the machines' network delays the burst of small packets when most nodes start at once; that is
not measured. The search sends about 4,400 messages for each index, the exchange 2,200, and the two checks 1,900.

## What stands in the way

A join now takes 3 to 7 rounds more than a plain scan: two for the nearby search, one for the exchange, and the rest for the bytes of plan and result. On real machines, a query of
one round trip and no index took 0.20 to 0.23 s, so a median of 0.2 s needs cheaper hops, probably by fewer messages beside the critical path. `daily_load_of_customer` and `orders_on_faulted_sections` go by way of a table's only home, which must
confirm its version in any plan.
