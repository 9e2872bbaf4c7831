# Groups of jobs

## Problem

A refresh of 50 screens has about 115 distinct pairs of panel and coordinator. Each was a job with its own header, pins, fences and checks of holder indexes: 11.6 messages for each node.

## Design

| Option | Decision |
| --- | --- |
| One program, a `UNION ALL` of the statements | Rejected. One error, wrong estimate or cancellation ends all, and a long transfer delays the others in its flow |
| One job with a channel for each statement | Rejected. Aborts, traces, cost measurement, link scheduling and resumption all work on jobs, and each would need a second form |
| **A carrier job that pins, and whose header starts the other jobs** | Kept. A member stays a job, so isolation needs no new code. It still sends its own completion |

- **Promise 2.** The members are listed in the header, so none can join after a pin. An identical statement may share a member until the carrier starts.
- **When a group starts.** A fixed window would delay a quiet node, or be too short for a busy one. The interval is 3 ms for each running rank, so groups grow when queries become slow.
- **Holder indexes.** A check is a shared future on the carrier's channel, so no member's abort cancels its messages. Members read different time windows, and the coordinator merges those into one argument.
- **Fences.** The carrier has the union of the members' read filters. Above three conjunctions for a table, their common bounds replace them.
- **Programs.** Short ones travel as one compressed message, in which equal trees occur once.

## Measurements

`cutwise-experiments screens` replays 50 screens of ten panels at three coordinators, beside 33 writes a second, on a grid from `full_grid.py define --seed 11 --weeks 2 --min-rows 3000 --max-rows 30000 --model-rows 2000 --variant-factor 0.3`.
Times are the network's alone, and each row is one run of 5 s. Bytes and frames include those without queries: 1.6 MB and 11,000 on 100 nodes, and 9.8 MB and 71,000 on 640.

| Nodes | Load | Variant | p50, p99, ms | All links, MB | Busiest link, kB | Frames, thousands |
| --: | --- | --- | --- | --: | --: | --: |
| 100 | A later refresh | Before, with the plan cache | 315 to 351, 490 to 563 | 12.1 to 15.9 | 77 to 115 | 187 to 249 |
| | | All changes but groups | 367, 462 | 10.1 | 73 | 148 |
| | | Groups | 331, 434 | 6.7 | 69 | 75 |
| | 100 distinct queries a second | Neither groups nor the plan cache | 163, 249 | 51.6 | 329 | 569 |
| | | Both | 196, 287 | 43.4 | 306 | 456 |
| 640 | The first refresh | Before, with the plan cache | 590, 807 | 167 | 166 | 1,780 |
| | | All changes | 501, 659 | 81 | 98 | 647 |
| | A later refresh | All changes | 393, 506 | 39 | 56 | 466 |
| | One screen | All changes | 256, 327 | 14 | 19 | 119 |
| | 100 distinct queries a second | All changes | 236, 332 | 270 | 303 | 2,928 |

The second row has three changes, which were not measured apart: the guesses of [storm-load.md](storm-load.md), renewed dictionaries, and a longer gap that ends a burst.

- **The plan cache split bursts.** Slow planning had kept runs open for identical statements. Without it, one gap of 15 ms between screens gave 208 runs instead of about 115. The gap now grows with the burst, and there were 118.
- **Steady distinct queries gain little.** Groups of about two save a fifth of the frames, and cost 33 ms.
- **The busiest link hardly gains,** because it carries rows.

### At full size

One run of `screens` for 40 s had a median panel of 0.97 s and a p99 of 2.5 s, against 1.66 and 2.8 s before, with all other changes of that period. The p99 is the first refresh, in which the driver was up to 1.1 s late.
Six of the seven later refreshes had a median of 0.86 to 1.03 s and a p99 of 1.05 to 1.2 s, and one had 1.62 and 1.75 s. The simulated network accounts for 0.4 to 0.5 s. The rest is probably CPU time; no panel was traced.

### Other targets

| `cutwise-experiments load 1 NODES 2000000 STEP` | Nodes | Result |
| --- | --: | --- |
| `screens`: 50 equal screens at one coordinator | 128 | 1.6 times the link bytes of one |
| `analyst`: the operator's slowest query | 128 | 145 ms alone, 230 ms beside 32 sessions, 265 ms with high priority |
| `joins`: ten a second | 1,000 | p50 165 ms, p99 179 ms |

The planted faults `late-join` and `late-member` are found by the simulation, and by the `churn` scenario of `tools/history` with 7 and 160 violations.

## What stands in the way

A member takes 5.7 messages for each node, and over half of the bytes are its rows. Its CPU time has no peak. In a burst on real processes, before groups, a node spent about 20% in the allocator, 15% in the kernel
and 13% in operators, and no function of the project had over 9% with the library code that it calls. [node-cpu.md](node-cpu.md) found the same, and no better allocator.

A lone query gains no CPU time. On 16 processes, beside release `c8142634` on the same busy machine, the reference mix at peak took 1.10 to 1.16 times the CPU time: 1.04 for queries alone, and 1.19 for writes alone.

| Not built | Why |
| --- | --- |
| Trees named by digest on the wire | A group sends its tree once, and in a storm it changes each second. Ranks do cache decoded trees |
| One scan for different filters | Equal pipelines run once on a node, which was not timed. Different ones share only the page cache |
| One completion for a group | A slow member would delay the others' ranks |
