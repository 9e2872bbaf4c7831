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
