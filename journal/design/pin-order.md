# Slow ranks pin first

## Problem

Each rank held its fence until the slowest had pinned. One satellite bridge therefore raised the median write of the whole grid from 26 ms to 1.14 s. And the
lease grew with the node count, so the death of a busy coordinator stalled all writes for 4.7 s on 500 nodes.

## Options

| Design | Cost for a query | Verdict |
| --- | --- | --- |
| Fast ranks sleep for the predicted round trip of the slow ones | None | Not built: a stalling node's delay is anywhere from 0 to 700 ms |
| **Fast ranks wait for a message that the slow ones have pinned** | One fast round trip, and their computation starts later | Built |
| Snapshots by timestamp | None | Rejected: it needs a bound on clock offset |

A relay on the way to a slow rank forwards the program before it pins, or the slow rank would get it one slow round trip late.

Not handled: a coordinator that is itself behind the slow link. The fast majority then holds its fences for the slow round trip. The root of that majority could
release it, if the coordinator's side had pinned first.

## Measurements

[The set-up](reliable-channels.md#measurements) is that of reliable channels, on mesh 13 with one declared satellite bridge of 600 ms. No route can avoid it, so the gain is this change's alone. Cells give three runs, in seconds.

| | Before | After |
| --- | --- | --- |
| Writes on the other nodes: p50 | 1.16, 1.11, 1.13 | 0.025, 0.025, 0.025 |
| The same: p99 | 3.2, 2.0, 3.2 | 1.1, 1.1, 1.1 |
| Short queries: p50 | 1.45, 1.34, 1.34 | 1.47, 1.56, 1.49 |
| Medium queries: p50 | 2.5, 2.6, 2.6 | **3.6, 3.6, 3.8** |

The medium query pays the satellite's round trip, because the other ranks now start sending only after it. Writes are far more frequent, so we accept that.

After the death of a coordinator, a write on 25 simulated nodes waits between 1 and 1.5 s. The lease depends on the round trip and not on the node count, but this was not measured on 500 nodes.

An independent test found that the longest lease ignored slow links that no shortest path uses. Once two sites had failed over to them, no attempt could pin in time. It now covers the slowest link.
An undeclared delay of over a second on all links of a node can still exceed it.
