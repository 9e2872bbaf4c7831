# Pings ahead of periodic writes

## Problem

An idle home pings before it sends an entry, so that a silent isolation leaves no write in doubt (monotonic-reads.md). That is a second round
trip for almost every write of a node that writes once a second.

## One round trip cannot be free

Suppose that a write is acknowledged after one round trip, with no earlier knowledge of the link. A home that gets no reply cannot tell a lost entry from a lost reply.
If it keeps answering, it omits the entry in both cases. A candidate that has the entry cannot tell a lost reply from a home that acknowledged the write and then died.
So either the home refuses, or the candidates refuse after each crash within a round trip of a write, which blocks the whole grid. The only remaining freedom is *when* the
home learns that its link works: after the write arrives, all the time, or just before it.

## Options

`cutwise-experiments writes 1 32`: 32 nodes under a paused clock, links of 2 Mbit/s and 4 to 6 ms, syncs of 2 to 8 ms, and one 30-row insert a node a second for 60 s. There is one
deterministic run of each. Cells give the median and the link bytes a write, heartbeats included. In the commit "Ping ahead of periodic writes, with other policies for comparison",
`CUTWISE_PING_POLICY` selects the first four.

| Option | Periodic | Up to 20 ms late | Up to 100 ms late | Poisson | Periodic, 5 queries a second | Isolations that leave a write in doubt |
| --- | ---: | ---: | ---: | ---: | ---: | ---: |
| A ping after the write arrives (`session`), as before | 31.8 ms, 2,710 | 31.8 ms, 2,681 | 31.8 ms, 2,670 | 31.7 ms, 2,815 | 32.9 ms, 5,351 | 6 of 500 |
| No ping (`none`) | 18.1 ms, 2,209 | 18.1 ms, 2,177 | 18.2 ms, 2,228 | 18.0 ms, 2,294 | 18.9 ms, 4,913 | 500 of 500 |
| A ping every 15 ms (`continuous`) | 18.2 ms, 14,689 | 18.2 ms, 14,309 | 18.3 ms, 14,300 | Not run | Not run | Not run |
| Predicted pings, and the first reply releases both sessions (unset) | 18.3 ms, 2,451 | 18.4 ms, 2,737 | 26.9 ms, 3,231 | 28.6 ms, 2,737 | 19.3 ms, 5,160 | Not run |
| Predicted pings, chosen | 18.3 ms, 2,452 | 18.4 ms, 2,768 | 28.6 ms, 3,285 | 31.5 ms, 2,788 | 19.5 ms, 5,133 | 10 of 500 |

The chosen option keeps the rule, a reply within 20 ms, and moves the ping. A periodic write is as fast as without any ping, and needs one ping instead of two.
Safety never depends on the prediction, because an entry is in doubt from the moment that it is sent.

The price is that the reply is at least 5 ms older when the entry leaves. The time in which an isolation leaves a write in doubt grows from 12 to 20 ms of each second.

On real processes: a ring of six nodes from `cutwise cluster up`, in a debug build, with TLS, links of 5 ms and data on a tmpfs. Each node got 20 inserts of 30 rows at one a second, of which
the first four precede any prediction. Both clusters ran at once on a shared machine of 32 cores. These are medians.

| Load average | Periodic: before, after | Poisson: before, after |
| --- | ---: | ---: |
| About 56 | 26.3, 14.8 ms | 26.2, 26.6 ms |
| About 250, with the fourth option as "after" | 41.8, 23.3 ms | 34.1, 34.8 ms |

## What remains

- **Aperiodic writes gain nothing.** Only continuous pings help them, at 66 messages a second and over five times the link bytes of a quiet node. That is too much for cellular links and small processors.
- **The floor here is 18.1 ms:** one round trip and a sync on the slower of two candidates, or on a witness, which a write awaits so that it is recorded on a third node.

## Rejected

- **Releasing both sessions at the first ping's reply** gained 3 ms for aperiodic writes. But it queued entries on a silently failed link to the second candidate, which received them
  when the link returned. Four recovery tests failed. In one, the rows of a forcibly abandoned bulk load were no longer kept as diverged.
- **Any received frame as evidence** was not built. It would help only beside queries, and says nothing of the direction in which the entry travels.
- **Sending the entry with the ping, and committing it with the second message,** was not built. It would hide the candidate's sync, about 4 ms, but keeps two round trips and needs a new log format.
