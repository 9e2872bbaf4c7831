# A query of one key still runs on every home

## Problem

`WHERE meter_id = 7` needs one or two nodes, and runs on all 640. With `cutwise_node` it took a hundredth of the bytes, and delayed no other node's writes.

## Why no design skips a node without a cost to writes

Let a query of key *k* start at time *t*, and skip node *n*: nothing that *n* sends after some earlier time *s* reaches it. Consider two histories that differ only in a write of *k* that *n*
and its replica acknowledge between *s* and *t*. Unless that write has sent something that the query sees, the query gives one answer in both, which breaks promise 2 in one. So from *s* on, *n* must
acknowledge no first row of a key without a message to a node that the query asks. There are three ways to keep that rule:

| Design | A connected node's first row of a key | A cut-off node | The query |
| --- | --- | --- | --- |
| Each key range has a declared owner | Is refused or routed unless the node owns it. Meter ids are not clustered, and 2% of the meters move, so the declaration is a directory of single keys | Cannot save a meter that has just moved to it | One round trip to the owner |
| Registration before the acknowledgement | Waits for the leader: about 100 ms instead of 25, for one write in ten | Cannot save new keys at all | The leader, then the holders |
| The same under a lease that the node renews, and without registration once it has expired | The same | Saves new keys after the lease. Until its keys are registered again, every query of any key must ask it, or be refused | The same, and each node without a valid lease |

Only the third keeps a cut-off node writing, and not at once: its writes of new keys stall for a lease after each cut, restart or change of the leader. In a storm, that is every few seconds somewhere.
Its queries would not be faster either. The path to the leader, on to a holder and back has three legs of about half the diameter, which is as long as the round trip to the farthest node. It would save bytes and
CPU time, and was not built or simulated.

## What a node without the key pays

| Cost | Now |
| --- | --- |
| Its writes wait for the fence | They do not, because the query's [read filter](narrow-fences.md) rejects rows of other keys |
| Header, pin report and release | Shared in a [group](job-groups.md) whenever the coordinator has other queries |
| The plan | A [cached plan](plan-cache.md) has the same bytes but for the key, so its dictionary leaves little more than that |
| The scan | The key index or the segment's summary rejects the key |
| Its answer | An empty chunk and the completion, in one packet |
