# Queries whose bytes dominate

## Problem

On 640 machines, two of the four shapes whose bound is set by bytes missed 1.5 times that bound:
`orders_of_debtors` at 1.59 and `daily_load_per_substation` at 3.53.

## Method

`cutwise generate bundle --readings 83333 --readings-per-meter 64` keeps every table but `readings`
at full size, so one machine shows nearly the same bytes. The nodes were processes on one overloaded
8-core machine, with links of 2 Mbit/s and 5 ms, so only the rounds and bytes of `EXPLAIN ANALYZE`
count. Each shape ran once with each of three literals and clients. Such runs return no rows to check;
the tests and a run of the mix check answers.

The changes were chosen on 500 nodes with seed 7. The 300 nodes with seed 23 were measured afterwards.
The last three queries are not in the mix, and were written before the changes. They show rounds, and
the others rounds over the bound. "Before" is `4e75abb`.

| Query | 500 nodes, before | after | 300 nodes, before | after |
| --- | --- | --- | --- | --- |
| `debt_per_meter_model` | 1.37 to 1.41 | 1.31 to 1.35 | 1.29 to 1.44 | 1.25 to 1.38 |
| `orders_of_debtors` | 1.2 to 1.8 | 1.2 to 1.8 | 1.7 to 1.8 | 1.5 to 1.7 |
| `repair_cost_per_region` | 1.8 to 2.3 | 1.8 to 2.2 | 1.4 to 2.0 | 1.4 to 1.9 |
| `load_per_meter_of_district` | 3.1 to 3.6 | 2.4 to 3.2 | 1.9 to 3.6 | 1.5 to 3.0 |
| `daily_load_per_substation` | 1.8 to 2.3 | 1.9 to 2.1 | 1.6 to 1.7 | 1.7 |
| Faults by substation, cause and severity | 82, 63, 58 | 62, 52, 47 | 63, 50, 48 | 54, 43, 41 |
| The rows of one fault in 37 | 50, 48, 43 | 45, 48, 40 | 44, 39, 40 | 42, 37, 35 |
| All invoices joined with the registry | 368, 364, 351 | 240, 237, 226 | 257, 238, 246 | 176, 159, 170 |

## What each change gained

| Cause | Change | Gain, on a query that no other change affects much |
| --- | --- | --- |
| A merging relay sends no key until every child has passed it, so the client's link idles until the farthest node has answered | Stream the groups of a key that the statistics show to be local | Faults by substation, client behind a bridge: 82 to 60 rounds |
| A concatenating relay held small messages until its last child finished | Forward them at 700 bytes | Rows of faults, same client: 50 to 46 rounds |
| A join of two pinned tables used one direction of their cut | Divide the keys between the homes | 2 million keys each over one link: 13.56 s to 6.87 s |
| A chunk was 1/64 of the message, and is stored at every hop | Size chunks by path length | `debt_per_meter_model`: 167 to 161 rounds |
| A guess of over 2 s was measured by an aborted attempt, even if the true size was small | A single sender goes ahead if its rows need under 1 to 2 s | `debt_per_meter_model`: two attempts to one. Rounds count only the last attempt, which had hidden this. |
| `NOT is_paid` counted as half of the rows | Statistics have a majority value | Predicted rounds of `orders_of_debtors`: 214 to 71, against 62 measured |
| Jumps between clusters of keys forced an exponential code on every gap | Code outliers separately | 10,000 keys in clusters of 100: 6,274 to 5,346 bytes, for an entropy of 5,325 |

## Why the target is still missed

The bound is the larger of the hops and the bytes, and a query pays their sum. `orders_of_debtors`
sends 51 kB, or 41 rounds, and its plan, keys and answer cross about 24 links one after another. So
1.5 is reached only where the bytes take over twice the time of the hops.

`daily_load_per_substation` did not gain. Its 3.53 was measured before one-sided widespread keys
were kept off the tree (`journal/measurements/full-size-runs.md`), for a client behind a bridge, which none of the
clients above was. Its plan carries each meter's substation to the readings, so every group is on
several neighbours and must merge. For a client behind a bridge on the 300 nodes it takes 49 rounds,
against a bound of 28, and 82 right after writes have added shared meters.

## Wrong guesses, and options not built

| Guess or option | Outcome |
| --- | --- |
| Size chunks by each tree's share | Two trees shared a bridge, and their small chunks added 4% of bytes. The size now follows the sender's total. |
| Halving a transfer cannot slow it | The join in both directions took 2.98 s, just under the 3 s above which advertised loads were ignored. The previous query's stale load then misrouted it: 5.76 s, against 3.43 s on an idle mesh. With a limit of 1.5 s it took 3.28 s. That limit's cost to concurrent transfers is not measured. |
| Divide filtered joins between both homes too | If the larger side is underestimated by a third, the result is slower than one direction. The sides of the mix's joins differ severalfold, so it could save about a fifth of the bytes' time. |
| Stream whenever the estimated groups hardly merge | Correlated keys inflate that estimate, and a wrong guess costs a factor of the node count. |
| Read a table behind a bridge from its replica, on the near side | A replica delays a read until 0.5 s after the last write (`journal/design/monotonic-reads.md`). Rounds do not count that wait, so the ratio would improve and the latency at peak would not. |
| A star join by position | No shape sends one large key set to several homes. |

## A line of 640 nodes

`cutwise-experiments rounds 1 640` on `5ea1b92` puts the two tables of 2 million keys 506 hops apart. Simulating one such query takes
about two minutes. The bound of each is the cut's 1,251 rounds.

| Query | Predicted rounds | First run | Second run |
| --- | --- | --- | --- |
| Star | 3,840 | 4,264 | 4,157 |
| Paths of 3, 5 and 7 tables | 3,869; 3,726; 3,439 | 4,322; 4,128; 3,732 | 4,220; 4,039; 3,660 |
| Snowflake | 3,849 | 4,321 | 4,189 |
| Triangle | 3,721 | 3,547 | 3,466 |

A first run costs at most 3% more than a second, so the miss is not one of first runs. The star takes one attempt, with a duplex join that sends 2.19 MB each way. That is
1,753 rounds, and the round trip to the far home adds 1,030, so their sum is already 2.2 times the bound. From reading the code, the rest is headers, and 506
relays that each receive a chunk of at least 800 bytes before they forward it. Neither smaller chunks nor a split of the keys that favours
the home that gets the plan first has been tried.
