# Long queries in the storm

## Problem

At full size, seven of ten queries by key timed out in the storm, and five aggregates were refused with `53000`. Attempts ran for 11 to 15 s without finishing, until the next node failed. All refusals name two nodes, s155 and s456.

The question for a cluster: what do those attempts wait for? The small history does not reproduce it, so it needs 640 nodes with all their rows, and the CPU time of each node's threads during a storm.

The questions for a second run: what does delegation gain at peak and in the storm, what do windows that include the present cost, and what bounds the panels at the onset?

The question for 21 idle machines: what does delegation gain by itself, which a busy machine's noise hides, and do the fault scenarios still meet their targets?
