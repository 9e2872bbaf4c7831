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
