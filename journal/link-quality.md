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
