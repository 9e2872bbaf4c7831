# Tree packing

## Problem

A shortest-path tree sends a whole message over each of its links, while most pairs of nodes in the
reference mesh have a minimum cut of two or three links. Packing several trees divides the bytes,
but deepens the trees, enlarges the plan and costs planning time, of which a query has a few
milliseconds for each route.

## Options

The figures are predicted seconds in the fluid model of `crates/topology/src/cost.rs`: the mean over
40 roots on the 640-node mesh of seed 1, with idle links of 2 Mbit/s and 5 ms. "Core" is the 615
nodes that are not behind a bridge. Each column switches on only the method that it names.

| Demand | One shallow tree | Ear decomposition | Repricing | Both (chosen) |
| --- | --- | --- | --- | --- |
| 100 B from every node, merged | 0.068 | 0.068 | 0.068 | 0.068 |
| 50 kB from the core, merged | 0.311 | 0.277 | 0.295 | 0.266 |
| 1 MB from the core, merged | 4.11 | 2.18 (depth 19) | 2.30 (depth 33) | 2.17 (depth 18) |
| 20 kB from every node, merging to 1 MB | 4.11 | 2.18 | 1.82 | 1.79 |
| 2 kB from every node, concatenated | 2.82 | 2.30 | 1.96 | 1.93 |
| 1 MB from each of four nodes, merged | 4.09 | 2.14 | 2.13 | 2.12 |

- **Ear decomposition** builds exactly two trees that share no link direction except on bridges. It
  is optimal when messages merge completely and some terminal has two links, which is the usual
  case. It cannot use a root's third link.
- **Repricing** removes one tree at a time and grows it again, with prices from the other trees and
  from past bottlenecks. It uses up to four links of the root, so it wins when bytes grow toward the
  root. Started from copies of the shallow tree, its trees are almost twice as deep.
- **Both**: the ear pair is the starting point of repricing. It is the best in every row.
- **Minimum-cost flow** handles a single terminal: 1 MB takes 1.40 s instead of 4.07 s, against 1.37 s
  for the minimum cut and the shortest path together.

Planning a route takes 0.17 ms for a small message and 0.6 to 1.6 ms for a large one on 640 nodes,
and 0.26 and 1.0 to 4.3 ms on 1,000 (medians, optimization level 1, on a shared machine).

The three set-intersection networks of four nodes, with N = 600 entries of 1,250 bytes:

| Network | Known count | Predicted rounds of the packed route |
| --- | --- | --- |
| Line | N + 2 = 602 | 605 |
| Ring | N/2 + 2 = 302 | 305 |
| Clique | N/3 + 1 = 201 | 204 to 205 |

## Wrong guesses

- We expected repricing alone to almost never find two disjoint spanning trees on 615 nodes. Its
  mean of 2.30 s shows that it nearly always does. The real gain of the ears is depth, which decides
  whether packing pays for the common messages of about 50 kB.
- Shares were first rounded to integer weights after the cost was predicted. A property test with
  links of 9.6 kbit/s to 1 Gbit/s found a route over 10% slower than predicted. Rounding down and
  giving the remainder to the largest share then left a transfer 2.6% slower than its cut. Weights
  now go one by one to the tree with the least relative excess, before the cost is computed.
- The first mesh generator added long links between random hubs, and stopped at diameter 22 with
  1,100 links. Starting each long link at the site farthest from the earlier ones reaches 15.

## Encoding

The design estimated 2 bits a node for parent link indexes. Writing one bit for each link from a
member to a node outside the tree, in breadth-first order, is smaller (95 bytes for 640 nodes, or
1.2 bits a node, header included), shrinks with the tree, and cannot describe a cycle. Decoding
takes 24 µs.

## Senders of unequal size

The packing assumed equal senders, and a gather's busiest link carried up to three times its predicted bytes. These are the mean
predicted seconds to gather 2 MB, over ten topologies whose senders have Pareto sizes of up to 30 times the smallest:

| Packing | Mesh of 640 | Two meshes of 320 | Mesh of 64 |
| --- | --- | --- | --- |
| Repricing, on equal sizes | 2.27 | 2.89 | 3.48 |
| On the true sizes | 2.21 | 2.85 | 3.28 |
| On equal sizes, and also 16 shortest-path trees under multiplied lengths, of which four consecutive ones are kept | 2.07 | 2.65 | 3.46 |
| **Both** | 1.96 | 2.65 | 3.24 |
| Both, with 32 trees and half the multiplier | 1.93 | 2.59 | 3.22 |
| Both, with three times the multiplier | 2.06 | 2.66 | 3.24 |
| Both, keeping two trees | 2.00 | 2.75 | 3.26 |

Wrong guess: that unequal senders explained the factor of three. They explain 1 to 6%; most of it was an underestimate of the rows.
For 100 kB no variant gains over 3%, and the further trees take about 3 ms in a development build, so they are grown only where bytes
take over half of the time.
