# Results of any size

## Problem

A result existed only in the coordinator's memory. On 24 nodes, 8.3 million readings took 700 to 760 MiB, and 25 million failed with `53200` after 56 s of transfer. A month of daily
totals on 640 nodes has 26 million rows. A longer transfer was also refused by `cutwise.max_query_time`, and nothing showed how far it had come.

## Options

| Option | Decision |
| --- | --- |
| Stream rows to the client as they arrive | An error or a lost fragment could follow the first row, against promise 3 |
| Only spill the last stage | Kept, for results that the planner does not foresee. By itself it is not enough: a sender holds 1/8 of its memory budget before it spills, the message cache takes another 1/8, and a resumed job finds delivered chunks only in that cache |
| Back the message cache with a file | A chunk depends on its tree and hop count, and a shuffle re-encodes at each hop. So a new plan repeats everything, and the progress stays unknown |
| **The coordinator pulls blocks that are named by their content** | Kept. A block is valid on any host, plan and snapshot whose sender lists its digest. The lists give the exact size before the transfer, and the requests bound all memory |

The paths are not the plan's trees, which are fixed for as long as a job resumes. The coordinator searches one for each block, over links whose windows are open.

An export is recognized by its predicted values, not by its syntax, because drivers and `\copy` send the same query in different ways. A time limit or priority that
somebody has set still applies: it may be the only guard against an analyst's `SELECT *`.

## Measurements

24 processes on one busy machine, links of 2 Mbit/s, 24.6 million readings, the optimized debug build. The coordinator has four links. Memory is `RssAnon`. One run each.

| Statement | First row | Last row | Coordinator | Largest sender |
| --- | --- | --- | --- | --- |
| `COPY readings TO STDOUT` | 65.9 s | 85 s | 16 MiB | 15 MiB |
| `cutwise sql --format csv`, ordered by two columns | 97.7 s | 133 s | 54 MiB | 15 MiB |

The blocks have 59.2 MB, which four links need 63.6 s for at 93% payload.

## What failed

| First version | Result | Change |
| --- | --- | --- |
| Only ranks relay | Three nodes were killed and restarted, two of them neighbours of the coordinator. No byte was stored twice, but their ranks stayed on the replicas, so the export used one link of four and took 141 s | A path may pass a node without a rank, where the mesh has no other route between its two neighbours: 83 s |
| A window of 2 s on each link | At 100 kbit/s that is less than one block, so links idled between blocks: 1.42 times the time of the bytes at the nominal rate | At least two blocks: under 1.3 |

## A full disk

Two nodes shared a file system of 64 MiB. An export of 150 MB failed with `53100` on its sender, the space returned, and the next insert succeeded. A held cursor of 11 MiB was freed within 2.5 s
when another file left 2 MiB; its next `FETCH` failed with `53100`, and inserts still succeeded.

## A wrong answer that the forced exports found

A later change fused a merging `Reduce` with the `Broadcast` of its rows. An export still saw a `Reduce` to the coordinator and pulled it, so no other rank got the rows. The logic tests, which run each
query as an export too, showed 23 mismatches.
