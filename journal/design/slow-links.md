# Links that are slower than configured

## Problem

The shaper paced each link at its `bandwidth_bps`, and nothing else limited the socket. On a link that is slower, even by
the 20 bytes of an IPv6 header, the excess collected in the socket and in the router's buffer. Both are first in, first
out, so a write waited behind a bulk load whatever its class.

## Options

| Option | Verdict |
| --- | --- |
| `TCP_NOTSENT_LOWAT` or a small `SO_SNDBUF` | Not built. The first bounds only unsent bytes, and CUBIC fills the router's buffer with sent ones. The second counts the kernel's own overhead, and yields no rate. |
| Acknowledgements in the link protocol | Not built. They cost bytes in the other direction, and a neighbour that is short of CPU would look like a slow link. |
| A window over the bytes that the kernel has not delivered | Chosen. It changes no frame, and costs two system calls for each window. |

The kernel raises no event for an acknowledgement, so a stalled link polls once a segment time.

The rate is the transmission time over the sum of transmission and stall time. The first idea was delivered bytes over
the time between two full windows. On a healthy link that samples only the stalls after a lost packet, and reports a rate
near zero. It was dropped before it was built.

## Measurements

`benchmarks/links/slow_link.py`: two nodes in network namespaces on one overloaded machine, at a raised priority; IPv6; a
router buffer of 500 ms; 2 Mbit/s and 5 ms configured; single-row inserts during a `COPY` of 15 s of payload. `faf4dea` is
a release build and `ca32231` a `dev` build. They ran one after the other, with one run a cell unless it has three.

| True link | Median insert, `faf4dea` | `ca32231` | Load, s | Measured rate |
| --- | --- | --- | --- | --- |
| 1 Mbit/s, 1% loss | 1,157, 756, 726 ms | 121, 121, 123 ms | 16.7 to 17.0 | 51% |
| The same with BBR | 1,694 ms | 125 ms | 16.7 to 16.9 | 50% |
| 1 Mbit/s | 923 ms | 119 ms | 16.5 to 16.7 | 51% |
| 1.8 Mbit/s | 470 ms | 107 ms | 16.6 to 16.7 | 91% |
| 2 Mbit/s | 195 ms | 101 ms | 16.6 to 16.8 | 100% |
| 2 Mbit/s, 1% loss | 292 ms | 102 ms | 16.7 to 16.8 | 100% |
| 2 Mbit/s, 5% loss | 420 ms | 124 ms | 20.8 to 21.3 | 70% |
| 0.25 Mbit/s | `40003` | 483 ms | failed to 16.9 | 12% |
| 2 Mbit/s, 100 ms instead of 5 | 568 ms | 505 ms | 17.9 to 17.9 | 100% |

The window costs up to 2.5% of the throughput. An insert of an idle session still crosses the window twice, for its ping
and for its entry. Pacing just under the measured rate would empty the window, but needs periodic probes for a faster
link. It was not built.

## Paths that the kernel misreports

Linux keeps its minimum round trip for 300 s, and counts bytes as delivered when the next TCP endpoint has them. After a
rise in latency the window was therefore too small, and behind a proxy it never filled.

| Option | Verdict |
| --- | --- |
| A shorter minimum of the smoothed round trip | Not built. It includes the window's own queue, so the window would grow by 30 ms each period |
| A ping behind a pause of the sender alone | Not built. The reply waits in the other direction's queue, with the same growth on a link that is full both ways |
| **A ping after both ends have paused, only on a link that seems slow** | Built |
| Receipts on every link | Not built, for the reasons above |
| **Receipts only if the two ends see different ports** | Built. A transparent proxy that keeps both ports is not detected |

The first version used every probed round trip. A rate limiter that delays the packet after a full one made it 50 ms too long,
and a link at 12.5% was then reported at 100%. A probe now enlarges the window only if the window explains the measured rate.

One run of `slow_link.py --loss-percent 0` for each cell, all at once on one 8-core machine, with release builds:

| True path | 5ea1b92: load, median and slowest insert, measured rate | With probes and receipts |
| --- | --- | --- |
| As configured | 16.7 s, 103 ms, 123 ms, 100% | 16.7 s, 102 ms, 112 ms, 100% |
| 1 Mbit/s | 16.6 s, 116 ms, 223 ms, 51% | 16.7 s, 119 ms, 224 ms, 52% |
| `--added-latency-ms 95` | 152 s, 558 ms, 632 ms, 11% | 20.1 s, 515 ms, 619 ms, 100% |
| `--proxy` | 16.7 s, 190 ms, 503 ms, 100% | 16.8 s, 106 ms, 133 ms, 100% |
| `--proxy`, 1 Mbit/s | 16.5 s, 173 ms, 4.1 s, 100% | 17.0 s, 115 ms, 228 ms, 51% |
| `--proxy`, 0.25 Mbit/s | `40003` | 17.2 s, 498 ms, 939 ms, 13% |
