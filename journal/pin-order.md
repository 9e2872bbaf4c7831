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
