# Reliable channels

## Problem

Nothing was retransmitted, so any link that had carried a frame of a job in the last 30 s ended that job when it failed. On 64 nodes with
one flap a second, no query of 25 s finished, and the retries took the links from the short ones.

## Options

| Design | Acknowledgements | A silent link is noticed by | Sent again | Verdict |
| --- | --- | --- | --- | --- |
| End to end, for each pair of ranks | One for each pair, over every hop of its path. A swap among 640 ranks has up to 409,000 pairs. | A timeout that must cover the queues of all relays. Links serve short queries first, so a long one's wait has no bound. | Whole messages, up to a window of 256 KiB for each pair | Not built |
| Resume a link's session when it returns | One for each link | Nothing | Nothing | Not built: it waits for the outage, up to 30 s here |
| **Hop by hop, with a bypass** | A count in a frame that the link sends anyway | TCP's own acknowledgement | The frames in flight, at most about 25 | Built |

The price is that a frame is lost with a relay's process. A grid-wide job has a rank on that relay, so it needs recovery then anyway. A regional
job restarts if a node that only forwarded its frames is lost.

## Decisions

- **Stalls come from the socket's send queue.** A prompt acknowledgement of our own would be a packet of 94 bytes and a TCP acknowledgement of 66,
  beside the 280 to 590 bytes that a small query puts on a link. A heartbeat carries it for nothing, but comes only every 500 ms. Reading the send queue costs no byte.
- **A stall is not flooded.** A lossy cellular link stalls often, and each flood would invalidate the paths and planning graphs of all nodes. The frame
  carries its bypass instead, which ends at the link's other end, so one search serves all destinations. Two stalled links can each lie on the other's bypass; a
  frame stops bypassing after 48 hops.
- **The backlog stays with the link.** Moving it at once would put megabytes on a long path for a stall of 200 ms, and leave the link idle when it returns.
- **A header is addressed to a process.** Retransmission adds a hazard: a node runs a rank, sends some chunks, crashes and restarts, and then gets the unacknowledged header
  again. Its second run would continue the first one's sequence numbers with other chunks. A run number in each message would not catch two runs that reach different receivers.
- **Control messages belong to their flow,** so that a lost credit or release is reported like a lost row. The frame header already compresses the flow, so each lost its 8-byte job identifier.

## Measurements

64 processes on one idle 32-core machine, each in a network namespace, with 110 links of 2 Mbit/s and 5 ms and real TCP. Six such grids ran at once. An open-loop load ran for 60 s: 64 one-row
writes and a grid-wide *short* query a second, a *medium* query that gathers 1.9 MB every 5 s, and in the rows that show it a *long* one of 15 MB every 20 s. Release `c8142634` and the change ran alternately, three times each. Every
answer and write was checked, and none was wrong or lost. Cells give the three runs, in seconds. Flaps last 0.5 to 30 s, half of them silent, and leave the mesh connected. The change also had
[link quality](link-quality.md) and [early pins](pin-order.md).

| One flap a second | Mesh 1: before | After | Mesh 13: before | After | Mesh 13 without flaps, after |
| --- | --- | --- | --- | --- | --- |
| Short, p99 | 68, 32, 33 | 0.54, 0.60, 0.63 | 4.2, 43, 27 | 0.57, 0.69, 0.64 | 0.63, 0.52, 0.57 |
| Medium, answered | 2, 3, 7 of 13 | All | 4, 4, 4 of 12 | All | All |
| Medium, p50 | | 3.2, 3.5, 2.8 | | 3.4, 3.0, 2.9 | 2.5, 2.4, 2.1 |
| Long, answered | None of 2 | All | None of 3 | 3, 3, **2** of 3 | 3, 3, **2** of 3 |
| Long, p50 | | 33, 33, 34 | | 42, 54, 74 | 67, 63, 51 |
| Attempts of a medium query | 71, 71, 59 | 1 | 68, 65, 66 | 1 | 1 |
| Link bytes for each answered byte | 1,456, 915, 407 | 11.0, 12.3, 12.1 | 725, 707, 716 | 10.1, 11.1, **17.5** | 13.3, 12.5, 15.2 |
| Writes, p50 | 0.50, 0.56, 0.49 | 0.045 | 0.47, 0.55, 0.48 | 0.047 | 0.026, 0.028, 0.036 |

In the third run, the host withheld 289 s of CPU time from the machine, against 1 to 2 s in the other two. One long query on mesh 13 then failed, with and without flaps, and its error was not kept. That mesh is
overloaded by three long queries in any case. We suspect that busy links were taken for intermittent ones, and have since ignored the stalls of a busy link; that was not measured again.

Reliable channels alone, on mesh 5 and a saturated machine, answered all 80 short, 16 medium and 3 long queries in one attempt each, with 10.3 link bytes for each answered byte.

## Two smaller changes

Neither was measured by itself on real links, because a link fault no longer causes the retries that they shorten.

- An attempt inherits the bytes of its query's cancelled attempts on each link, and a query of under 0.25 s of work waits for no retry slot. A test shows that a retry no longer overtakes a younger query.
- A relay takes its children's chunks in the order of their keys. With one child delayed by 40 ms, a repeated merge sends under a quarter of its bytes. It still receives every chunk at once: withholding a
  credit could deadlock two leaves that each serve two trees. Cutting at keys that a hash selects was not built, because it would hold back up to one more chunk at each hop.

## What remains

A lost node still restarts the job, and the exchanges still have three kinds of flow control.

## Cost on a calm mesh

`benchmarks/reference.sh 64 50000 --scenario shapes,peak --duration 20`, release `c8142634` and commit `8a0c241f` alternately on an idle machine. The later commit also has traces, role leases, sorted segments and summaries.

| | Before | After |
| --- | --- | --- |
| First runs: p50, slowest | 0.156 to 0.157 s, 0.36 to 0.37 s | 0.157 to 0.158 s, 0.37 to 0.38 s |
| Peak: p50, p99 | 0.158 to 0.160 s, 0.28 to 0.29 s | 0.158 to 0.159 s, 0.28 s |
| Bytes on the busiest link in the first runs | 58,675, 58,586, 57,711 | 59,471, 60,159, 57,391 |
| CPU seconds of all nodes after their start | 35.5, 35.2, 39.1 | 38.5, 39.0, 38.6 |
| Memory of all nodes at the end | 566 to 571 MiB | 658 to 661 MiB |
