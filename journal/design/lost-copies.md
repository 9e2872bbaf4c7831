# When a disk lies or every copy is lost

## Every copy is lost

A leaf and its only candidate that both returned with empty disks looked like a new installation, and
queries answered without the leaf's rows. No replication prevents that, but it can be a refusal.

| Option | Outcome |
| --- | --- |
| Record positions in the catalog | Every change is flooded and restarts the queries in flight |
| Flood positions with the link state | 640 changing values on every link, lost in a restart of the cluster |
| One witness within two hops | Chosen. One small message and one sync every 64 s, or every 4 s for a home with one candidate |

A witness is an empty copy with one more record, so it shares the log writer and the loader. It is
polled only if reachable; otherwise one crash would block restarts two hops away.

Comparing positions alone would raise false alarms. A configuration entry reaches a candidate before the
home's disk, so one lost disk can lose it. The check discounts one entry for each incarnation and for a
pending change of the list.

## A file changes under a running node

Blocks were checked on their first read only. The fault test changed one byte of a mapped segment, and two
joins returned wrong sums without an error. A media error has the same effect once the page is evicted.
Every read now checks the block, and a failure turns the segment's rows into missing rows, which the
existing fetcher repairs. An hourly check covers the replicas that no query reads.

## One report to every witness

Only the first reachable witness received reports. In simulation seed 83009519, a leaf and its only candidate both returned empty while
that witness was off. The leaf could not tell this from a new cluster, and queries lacked its rows without a warning.

| Option | Assessment |
| --- | --- |
| An empty home waits for all witnesses | Not built. One node that is not yet installed would block the first start of its whole neighbourhood. |
| Every report goes to all witnesses | Not built. It multiplies the synchronized writes every 4 s. |
| **Each witness receives one report after a start** | Chosen. Any position proves that the fragment has existed. |

The loss still goes undetected if every witness is unreachable when the home starts.
