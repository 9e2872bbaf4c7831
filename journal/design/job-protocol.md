# Jobs, retries and overload

## Structure

| Option | Assessment |
| --- | --- |
| The coordinator issues each stage | Not built: each stage would cost a round trip of up to 30 hops. |
| A state machine for each exchange | Not built: index builds, inference and recursion would each need their own. |
| **Every rank runs the same asynchronous program** | Chosen. A stage waits only for its own senders, and a paused clock makes it deterministic. |

A fault fails the whole attempt. Repairing one stage would need retained messages on every relay;
cached partials make a second attempt cheap instead. The cost: a query that runs longer than the time
between two faults anywhere in the mesh finishes late or never.

## What went wrong under overload

All three showed on a machine with far more runnable threads than cores. No answer was wrong.

| Symptom | Cause | Change |
| --- | --- | --- |
| 640 processes on a busy machine never became ready, with 7,394 link failures | Every advertisement made every node run Dijkstra's algorithm, with a binary search for each link | Adjacency is cached, and a live neighbour needs no paths |
| 112 of 120 queries timed out on 40 nodes, using 1.7 s of CPU each; 206 leases expired in 20 s in a similar run | A lease began at 1 s. On expiry all work was discarded and repeated, which delayed the next pins | The full lease from the start. After an expiry, the plan is sent only when all pins are in |
| Found by reading the code for that run | A plan could be compressed against one that was aborted or still on its way, and each miss made the coordinator forget all shapes | A dictionary is used only 2 s after its job succeeded |

The first change by itself, with 640 nodes on 8 otherwise idle cores, in three alternating runs:

| Commit | Time until ready | CPU of all nodes until ready |
| --- | --- | --- |
| `ac4d633` | 22, 16, 19 s | 86, 61, 79 s |
| `bb8c6fd`, which also spawns nodes in parallel | 15, 14, 18 s | 42, 42, 57 s |

On 64 machines with one fault a second, all queries were aborted together, retried together, and ran
twice each because pending keys kept colliding. Speculation now stops after two patches. Random delays
from the third abort on took availability from 74% to 90%; retry-scheduling.md has what replaced them.

## A failed idea: lower priority for blocking threads

`bb8c6fd` ran scans and syncs at nice 5, so that the link thread would always be on time. In the same
runs, the median at peak rose from 7.6 and 9.4 s to 23.6 s, and two of its three runs did not finish
in 85 s, against one of three before. Both are overloaded, and the commits differ in more than this,
but nothing showed a gain, so it was reverted.

## Fixed cost

A burst of 30 queries on 640 nodes that share 8 cores took 9.9 to 12.4 s: about 4.5 ms of CPU a query
a node, with 50,000 readings each. In a profile of the overloaded 40-node run, the allocator took 17%,
the kernel 20%, and no engine function over 2%. Creating a zstd context took 1.4%, so the plan's
decompressor is now reused. Another allocator was not tried.

## Failover of the largest fragment

On 640 machines, queries took up to 7.0 s after the home of 59 million rows stopped, against 3.4 s
after a hub did. The probable cause is that the replica had no cached partials. The first candidate of
a large fragment now evaluates each query shape once in ten minutes. With that, the same crash on 1,000
machines cost at most 3.6 s; the runs differ in size, so this is not the change's gain by itself.

## A size guard that could not fire

On 1,000 machines an unaffordable query got no reply in 10 s. The planner refuses only on known sizes,
and measured a transfer first only if none of it was known. A transfer with a tiny known share was
therefore sent, with a guard of four times its own huge estimate.

| Option | Result on 64 nodes, with a budget of 1 s |
| --- | --- |
| As it was | Answered after 11.2 s |
| Refuse on the guess | Not built: a selective filter that the statistics cannot see would be refused |
| **Run it with a small guard, and refuse on the reported sizes** | Refused in 0.13 s |

## A fence dropped too early

A review found that a rank dropped its fence as soon as it lost its parent. If its pin and rows had
already arrived, and the last pin beat the report of the loss, the snapshot could hold a write without
an earlier one. No simulation seed or fault test had shown it.

| Option | Cost |
| --- | --- |
| After any abort, keep the fence until the lease ends | Writes wait over 5 s on 640 nodes after each fault. Not built |
| Every aborted rank asks the coordinator | 640 calls for each cancelled query. Not built |
| **Only ranks whose subtree had reported ask** | A flag in the abort message. If the coordinator is unreachable, those ranks' writes wait for the lease |

## Shorter fences

A fence lasts for the control tree's round trip, which sets the p99 of writes at about 220 ms. A model of
100 random coordinators on the generated meshes gave the hops for which a node holds its fence:

| Release | 640 nodes: mean, maximum | 1,000 nodes: mean, maximum |
| --- | --- | --- |
| **From the coordinator** | 25.2, 28 | 26.3, 30 |
| Over each edge of the control tree, once all other edges have reported | 24.4, 28 | 25.6, 30 |
| The same over a tree from the centre | 19.9, 32 | 21.4, 36 |

Neither was built. The second gains 3%. The third has a worse maximum, and adds a tree to every header.
