# Transfers that share links

## The problem

Every transfer was priced and routed as if it were alone, and as if only its own ends had narrow links. That was wrong in five ways. Each figure is one run in the simulation, with
2 Mbit/s and 5 ms and no CPU time, unless it says otherwise.

## Four gathers at once

On the mesh of 64 nodes with seed 8841, four gathers of 15 MB timed out without any fault. The candidates were the cut, the routes and admission. `cutwise-experiments gathers 8841 64 A,B,C,D` gathers 7.7 MB at each of
four coordinators with three links. One alone took 11.4 s. **Four took 44.9 s wherever their coordinators were,** because all met on the mesh's centre. It has four links, so it seemed faster than any of them, but one leads to a leaf.

A gather of over 800 link rounds now chooses between its coordinator and a *hub*: the best connected node in the tenth of the mesh that is nearest to that coordinator. The centre remains if its cuts are 1.3 times wider.

| Coordinators | Before | After | A linear program's best routes to those coordinators |
| --- | --: | --: | --: |
| s003 alone | 11.4 s | 10.7 s | 11.0 s |
| s003, s020, s036, s053 | 44.9 s | 36.9 s | 28.3 s |
| s000, s009, s024, s045 | 44.9 s | 41.5 s | 31.4 s |
| s005, s013, s023, s058 | 44.9 s | 31.6 s | 22.0 s |
| s010, s012, s025, s059 | 44.9 s | 28.1 s | 22.0 s |
| s018, s021, s028, s043 | not run | 34.3 s | 29.0 s |

The program assumes 9% of headers, which is slightly too many. The rest is capacity: two links separate 27 of that mesh's nodes from the others. For four gathers of 15 MB at 20 random sets of such coordinators, the program needs 38 to 86 s,
and 58 s in the median. So they can still exceed a minute. Admission was not involved.

The same cuts now price a gather from many nodes. On two meshes that three links join, the search had priced a `Shuffle` by those links, but a `Reduce` by the links of its root.

## The two shuffles of a duplex join

Two pinned tables of 2 million keys on a grid took 686 rounds, for a prediction of 416 and a bound of 313. Each shuffle balanced its own trees to 417 rounds. But it sent some partitions backwards over inner links,
which the other shuffle needed. Both now compute the same trees, for the bytes of both. That join now takes 520 rounds. On the mesh it still takes 715, for a prediction of 572.

## The first transfers of a plan

On a path of eight pinned tables, the keys of all seven edges leave at once. Their separate packings put up to 2.7 times the optimum on one link. Lowering the rates of used links [had failed](first-run-tail.md#what-failed).
Now each transfer is divided into twelve units, which in turn take the path that adds least to the 8-norm of the links' busy times. The result is used only if its busiest link is 15% faster.

| Seed of `shuffles SEED 64 mesh 10 pinned_path` | 973457 | 467734 | 749276 | 11 | 12 | 13 | 14 |
| --- | --: | --: | --: | --: | --: | --: | --: |
| Rounds before | 495 | 609 | 677 | 651 | 458 | 593 | 665 |
| After | 503 | 500 | 675 | 651 | 422 | 466 | 616 |
| Busiest link in kB, before | 585 | 628 | 711 | 714 | 422 | 623 | 652 |
| After | 419 | 493 | 710 | 714 | 315 | 521 | 524 |
| One message over the narrowest cut, plus the round trip | 136 | 132 | 260 | 136 | 134 | 134 | 138 |

That gains 8% in the geometric mean, and **the target of twice the last row stays missed.** We had expected a factor of two. But the counts follow the keys one edge after the other, because each is an aggregate on another key.
For seed 973457, the longer arm sends 341, 122, 170 and 210 kB in sequence, and its plan uses two paths for each of the last three. Over two links, those bytes alone take 337 rounds, or 2.5 times the last row.

## A superseded attempt

At full size, `export_of_feeder` took 2.36 s for a limit of 0.70 s. Its second attempt did use the four links of its cut, and put at most 189 kB on each, which takes 0.8 s. But the link to the sender's parent in the control tree took 1.57 s.
The difference is about one window of 256 kB. A rank ends once it has queued its last rows, and an ended rank gets no abort, so the first attempt's rows stayed in that queue. A node that has cancelled a flow now tells a neighbour that still sends it long frames.

A test of the transport shows the queue being dropped. **The gain at full size is not measured,** and two exports on 64 simulated nodes did not have such a queue. The second of those takes 2.1 times its limit because a cut of two links lies between its ends.

## Frequent keys in a shuffle

| Change | Generated query on 640 nodes | Rounds before | After |
| --- | --- | --: | --: |
| If keys are frequent and rows cannot merge, each sender takes another wave for a key | 77311 q21, a window over 32 keys | 191 | 125 |
| A join does not shuffle an input that is already in its partitions | 77311 q28, an as-of join | 81 | 64 |

The first replaces the price of the stalls by that of about five bits for each key and wave. Both were measured in one build, on queries whose predicted plan only that change altered.
The first also [slowed a band join](../measurements/exchange-targets.md#one-query-became-slower), from 133 to 179 rounds.

## What failed

| Attempt | Result |
| --- | --- |
| Equal pieces of at least 256 bytes for a plan, instead of 400 bytes and a remainder | The last node had the plan after 68.4 ms instead of 68.1 ms, in the mean of 75 queries. Removed |
| The sizing pass counts the tuples of a scan's keys | The reference of 77311 q12 sends 4,788 rows where we estimate 540,000, so we suspected correlated keys. The pass found 555,000 tuples: the reference ignores the join's second equality. Removed |
| Cuts to the farthest quarter, half and three quarters of a gather's senders | They missed the three links between two meshes, because the farthest nodes are on both sides. The bisection that prices a shuffle finds them |
| mimalloc in the simulation | One seed took 104 s instead of 155 s, on a busy machine. The experiments use the product's allocator instead, whose gain was not measured |
