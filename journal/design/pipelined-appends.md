# Pipelined appends

## Problem

A home had one request in flight to each candidate. A write that arrived during it waited for the reply and then for its own round trip, so concurrent writers
paid almost two round trips: 171 ms on a cellular link instead of 87.

## Design

A session sends the next request before the replies, and handles the replies in order. The candidate's handlers are separate tasks, so each waits until its predecessor is applied.
A lost request fails its successors too, and the session starts again from the candidate's position, as before. Manifests, segments, large deletions and configurations still go alone.

The ping before an entry keeps it off a dead link, where it would make its tables unreadable on the home. Pipelining has no time for a ping:

| Rule for sending behind a request in flight | Outcome |
| --- | --- |
| Only within 20 ms of a reply, as for a first request | Not built. On a link of 80 ms the second writer would wait for the first one's reply, as before |
| That, or if the entry changes only tables that a sent and unconfirmed entry changes | Failed `isolated_home_refuses_only_the_tables_of_a_write_that_may_have_been_read`: a cut could leave a second table in doubt |
| **Only the latter** | A cut leaves the same tables in doubt as before. The first write to another table waits for the replies, as before |

## Measurements

`cutwise-experiments writes 1 12`: one home in simulation, links of 2 Mbit/s, syncs of 2 to 8 ms, rows of eight random bytes. Cells give rows a second and the median latency.

| Link delay | Connections, rows a statement | 1 request | 8 requests, 8 KiB | 32 requests, 8 KiB | **16 requests, 32 KiB** |
| --- | --- | --- | --- | --- | --- |
| 5 ms | 1, 30 | 1,500; 17 ms | 1,500; 17 ms | 1,500; 17 ms | 1,500; 17 ms |
| 5 ms | 4, 30 | 3,270; 34 ms | 5,662; 18 ms | 5,640; 18 ms | 5,640; 18 ms |
| 5 ms | 64, 1 | 1,715; 35 ms | 2,630; 22 ms | 2,867; 20 ms | 2,847; 20 ms |
| 5 ms | 64, 30 | 18,720; 102 ms | 25,687; 73 ms | 25,687; 73 ms | 24,577; 76 ms |
| 40 ms | 4, 30 | 697; 174 ms | 1,320; 88 ms | 1,320; 87 ms | 1,320; 87 ms |
| 40 ms | 64, 1 | 371; 175 ms | 601; 95 ms | 685; 90 ms | 667; 91 ms |
| 40 ms | 64, 30 | 8,160; 243 ms | 11,677; 173 ms | 11,677; 174 ms | 17,475; 105 ms |

8 KiB is less than a link of 40 ms holds. The larger limit costs a saturated short link 4%, in headers. The limits are one round trip and a sync, 16 and 86 ms, and about 27,000 rows a second.
