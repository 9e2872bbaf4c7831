# Flooding link state at start-up

## Problem

When 1,000 processes start on one machine, each advertises every link that comes up. Forwarding each
advertisement at once costs frames, and so CPU, quadratic in the node count. Batching saves frames but delays
the news, and the cluster is not ready until every node has heard from every other.

## Options

The test `large_meshes_converge_with_few_frames` starts all nodes at the same instant on simulated links of
2 Mbit/s and 5 ms. Times are simulated, so the load on the machine does not affect them; they include 0.2 s
that the test waits afterwards. Frames are those of the busiest link.

| Least interval | A flood that comes too soon waits | Mesh of 1,000 | Line of 640 |
| --- | --- | --- | --- |
| none | | 0.30 s, 58 frames | 4.0 s, 641 frames |
| 100 ms | until the interval ends | 1.71 s, 23 frames | 64.0 s, 640 frames |
| 100 ms | for the next flood, or 100 to 150 ms | 1.35 s, 18 frames | 6.5 s, 53 frames |
| 50 ms | for the next flood, or 200 to 400 ms | 1.71 s, 18 frames | 5.5 s, 44 frames |
| **30 ms** | **for the next flood, or 90 to 180 ms** | **1.01 s, 18 frames** | **4.5 s, 82 frames** |
| 20 ms | for the next flood, or 60 to 180 ms | 0.71 s, 17 frames | 4.3 s, 142 frames |
| 10 ms | for the next flood, or 40 to 120 ms | 0.52 s, 22 frames | 4.3 s, 329 frames |

The first design was the second row. The guess was that a flood would reach each node just as its interval
ended, and so cross the mesh at full speed. That was wrong. Nodes that start together flood together, so every
flood arrived 5 ms after its receiver had sent one and waited 95 ms at each hop. On the line it was 16 times
slower than no limit and saved one frame.

## Decision

A flood that comes too soon waits for the next one that passes through, with a longer, jittered timer as the
fallback. Floods then merge into a few that do not stop. At 30 ms the line needs an eighth of the frames for 11%
more time. News of a failure bypasses the limit.

Load reports replace heartbeats, so they add no frames on idle links. The cost is that they move only one hop per
heartbeat, and describe lasting load, not a burst.
