# Routes by measured quality

## Problem

Routes knew only declared latencies and a rate that needs 4 s of saturation. A link with 300 ms of undeclared delay, and a hub that ran for 100 of
every 800 ms, stayed in every tree. The hub answered within the 850 ms of suspicion, so nothing noticed it.

## Design

Heartbeats carry a timestamp and return the last one, as in Babel's delay metric (RFC 9616). TCP's own round trip would not do, because the kernel of a
stopped process still acknowledges.

| Signal | Threshold | Reason |
| --- | --- | --- |
| Mean extra delay | 64 ms, in powers of two, with hysteresis | A saturated link queues 30 ms. Each change is flooded and discards every node's cached distances, so load must not cause one. |
| Share of samples 100 ms above the recent least | On at a half, off at a fifth | A delay alone keeps a stalling hub in the packed trees: 0.3 s is little beside a transfer of 3 s. A constant delay does not count, since it costs no rate. |
| Failures, halved each minute | The third | With a bypass, a flap costs a query 0.2 s at most. The penalty is therefore the least one, and never removes a link. |

## Measurements

[The set-up](reliable-channels.md#measurements) is that of reliable channels, on mesh 13, and the change includes those and early pins. Cells give three runs, in seconds.

| One element | Short, p50: before | After | Medium, p50: before | After | Writes elsewhere, p50: before | After |
| --- | --- | --- | --- | --- | --- | --- |
| An avoidable link with 300 ms of undeclared delay | 0.19, 0.66, 0.16 | 0.13, 0.14, 0.14 | 2.5, 2.5, 2.6 | 2.1, 2.3, 2.3 | 0.11, 0.16, 0.06 | 0.025 |
| A hub that is stopped for 700 of every 800 ms | 1.11, 1.01, 1.08 | 0.49, 0.47, 0.50 | 24, failed, 29 | 3.3, 3.0, 3.2 | 0.63, 0.63, 0.64 | 0.026 |

A short query still waits for the hub's own fragment. Moving that rank to a replica needs a pin at a retained position.

We first meant to express a stall as load, which affects no refusal. But trees for long transfers ignore load, and those are the ones that must avoid the hub.
