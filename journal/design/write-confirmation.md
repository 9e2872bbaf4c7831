# How a write is confirmed

## Problem

The median write had grown from 15 to 26 ms, through two safety measures: syncs in sequence, and a ping
before the entry (monotonic-reads.md). And after a blackout, a dead node's replicas cannot prove that they
are current, because a write may be on one of them only. Confirming on both might allow that proof.

## Measurements

`cutwise-experiments writes 1 32` runs 32 nodes under a paused clock, on links of 2 Mbit/s and 4 to 6 ms, with
syncs of 2 to 8 ms and one 30-row insert a node a second. Computation takes no time. There is one run of each
option, which is deterministic. All of them are in the commit "Add write protocols for comparison", where
`CUTWISE_WRITE_POLICY` selects one.

| Option | Median, no queries | Median and p99, 5 queries a second | Link bytes a write, heartbeats included | A write after the first or second candidate dies | Isolations that leave a write in doubt |
| --- | ---: | ---: | ---: | ---: | ---: |
| One candidate, syncs in sequence, ping | 29.3 ms | 25.6, 98 ms | 1,722 | 103, 27 ms | 0 of 50 |
| Both live candidates (`live`) | 31.5 ms | 27.5, 99 ms | 2,068 | 1.3, 1.4 s | 0 of 50 |
| Both, until the catalog drops one (`listed`) | 31.5 ms | 27.5, 99 ms | 2,068 | 3.9, 3.9 s | 0 of 50 |
| Parallel syncs (`parallel`), chosen | 28.7 ms | 24.0, 98 ms | 1,723 | 99, 31 ms | 0 of 50 |
| A ping only after 0.5 s of silence (`rare-ping`) | 21.5 ms | 22.7, 89 ms | 1,462 | 94, 22 ms | 12 of 50 |
| The last two together | 16.9 ms | 18.3, 86 ms | 1,456 | 90, 17 ms | 12 of 50 |

## Both candidates: rejected

The expected cost was the median, which grows by only 2 ms. The real cost is that each crash stalls the
neighbours' writes until it is detected.

`live` also proves nothing. Let B lose power first, so that the home and A acknowledge a write alone. Then
they lose power, the home stays off, and A returns with an older disk. A and B look exactly as after a
simultaneous blackout. The proof needs a third disk to record that the home has stopped waiting for B.
`listed` uses the catalog for that, at 3.9 s for each crash and no writes at all in a minority. A nearby witness
would be faster, but a home and one candidate alone could still not write, which includes three nodes with
one down. That one was not built, nor the automatic seal that `listed` would allow. Crashes and partitions are
common, and a blackout that destroys a node is rare and has an operator at hand, so it costs one command
(healing.md).

## Parallel syncs: chosen

They had been removed because a query could read an entry that was on one disk. Now the reader repairs
that: unless the home is known to have synced the entry, both candidates store it before the pin returns, within
the 0.5 s that such a pin waits anyway. A home with one connected candidate still syncs first. The first
design always required both candidates, which would have let one failing disk block the failover.

The gain is 4.4 to 4.6 ms for a write without a ping, and almost none with one, since the ping already hid
the home's sync.

## The ping stays

Without it the median is 17 ms, against a floor of 14 ms for one round trip and one sync. But a quarter of
all isolations would then leave a substation unable to read its own table for as long as it is cut off.
Writes that follow each other within 20 ms, or follow a wait for a fence, skip the ping.

## Sending to both, waiting for one: chosen

The second candidate got a batch every 4 s, so losing a home with its first candidate lost up to 4 s of acknowledged writes. The commit
"Add two ways to keep the second candidate current, for comparison" has all three options under `CUTWISE_WRITE_POLICY`.

| Option | Median, no queries | Median and p99, 5 queries a second | Link bytes a write, no queries | A write after the first or second candidate dies |
| --- | ---: | ---: | ---: | ---: |
| Batches, and a retry on the second after 75 ms | 28.8 ms | 23.9, 98 ms | 2,068 | 103, 28 ms |
| The second gets what was sent to the first, without a ping (`follow`) | 28.1 ms | 23.8, 90 ms | 2,246 | 103, 28 ms |
| Both alike (`both`), chosen | 25.9 ms | 23.5, 90 ms | 2,463 | 25, 27 ms |

No option left a write in doubt in 50 isolations. At peak, on 64 real nodes that shared an otherwise idle machine of 8 cores, with 12 million rows and
links of 2 Mbit/s and 5 ms (`cutwise bench --scenario peak --duration 30`, three alternating runs of each):

| Option | Write median | Write p99 | Link bytes | CPU of all nodes |
| --- | ---: | ---: | ---: | ---: |
| Batches | 17 to 18 ms | 173 to 179 ms | 21.5 to 21.6 MB | 44 to 51 s |
| `follow` | 18 ms | 177 to 182 ms | 22.2 to 22.3 MB | 50 to 55 s |
| `both` | 18 ms | 176 to 180 ms | 22.2 to 22.3 MB | 48 to 57 s |

The expected cost was 20% more bytes, from the figure without queries. At peak it is 3%, because writes that wait for fences
skip the ping. CPU grew by 8% on average, with overlapping ranges. `both` also has the least code, and hides the crash of either candidate.
