# Timers and failure detection on a shared machine

All figures come from an 8-core AMD EPYC machine that also ran compilers and other clusters (load average 100 to
600), and from the `dev` profile. They compare options; they do not describe a release build on an idle machine.

## The timer for emulated latency

A query crosses about 30 hops, so an error in each hop's delay counts 30 times. The `forwarding` example of
`cutwise-transport` calls across a line of 16 nodes over TLS. The exact round trip is 161 ms: 5 ms of latency and
0.37 ms of transmission a hop. The two timers ran alternately; each figure is the median of 50 calls.

| Timer | Round trip | Excess a hop |
| --- | --- | --- |
| Tokio, which rounds up to 1 ms | 210 ms, 212 ms, third run failed (see below) | 1.7 ms |
| `timerfd` (chosen) | 178 ms, 181 ms, 182 ms | 0.7 ms |

The CPU time did not differ: 290 to 360 µs a frame for single frames, which find the caches cold, and 94 to 121 µs
in a bulk transfer. In a profile, 44% of the samples were in the kernel, with the task switch first. Each frame needs
two wake-ups, for the read and for the delayed write. The shaper avoids a third, at the start of transmission, by
scheduling frames retroactively.

## False failures under overload

The first detector counted silence in its own ticks, and extended the timeout when its own timers were late. The
guess was that neighbours on one machine are delayed alike. They are not: a node that only sends heartbeats runs on
time while a neighbour with work to do waits for seconds. The failed run above lost a link although no node had
stopped. A start of 640 nodes at a load average of up to 600 logged 1,551 silent neighbours in 160 s, began to seal a
fragment 132 times, and was not ready when it was stopped after 175 s. A release build logged 948. Those nodes added to
the overload themselves: they computed all paths for each change of link state, which simulated time had hidden.

A node now reads the length of the kernel's run queue before it declares a neighbour dead, and waits up to 10 s while
that exceeds eight threads a core. The check runs only for a link that is already overdue. The cost is later detection
of a real silent crash on a machine that stays overloaded. The 640-node start was not repeated under the same load,
so the gain is not measured.

## Acknowledgements

The kernel sent 34% more bytes than the shaper charged for one small aggregate, and 2% to 5% more for a bulk transfer.
The TLS overhead of 22 bytes a record was right. `ss -ti` showed the rest: the mix sends 58 packets without data for
every 100 with data, and each packet has 14 bytes of Ethernet header.

Reading `TCP_INFO` would count those packets exactly, but costs a system call and has no counterpart on in-memory
links. The shaper instead predicts them from the times of reads and writes, with Linux's rules for delayed
acknowledgements. On 16 local nodes, the kernel's payload bytes plus 66 for each segment exceeded the charge by:

| Traffic, one run each | `4e75abb` | `035982f` |
| --- | --- | --- |
| Start-up, with the uncharged TLS handshakes | 30% | 12% |
| 40 queries of the class `monitoring` | 36% | -0.2% |
| 40 queries of the mix, with peak writes | 22% | 5% |

The cost is 1% of a saturated link's payload, and about 2% of the reverse direction.

## Flow control

Credits for each stream would need state for each flow at each relay, and would block at a relay whose path changes.
The planner already refuses a plan of over 60 s of link time, which is 15 MB at 2 Mbit/s. So queues are only charged
to the memory budget. What hurt was their content: a relay kept sending the frames of an aborted attempt. In the test
with two sources behind one relay, over 400 kB were queued at the abort, and under 10 kB now leave after it.
