# Rounding ties in marginals

## Problem

Error bounds cannot decide a probability that is exactly halfway between two doubles. Such ties are common in Bayesian networks with short
weights. The query was repeated at 1,024, 8,192 and 65,536 bits, and each time every node compiled all its sections. Below a chain of 10,000
factors it was then refused, although the target depended on three of them.

## Options

| Design | Verdict |
| --- | --- |
| A flag on each summary that names the variables over which it sums to a constant | Not built. The flag must survive products in any order, so it needs each variable's ancestors. A message can also mix relevant and irrelevant factors, such as a root's prior with two chains below it, so the nodes would need another round trip to agree on what is relevant. It misses ties that come from evidence or symmetry. |
| Eliminate from the leaves up, so that constants stay exact | Not enough. The section in the middle of a chain has no leaf. |
| Carry each exact value modulo a prime | Chosen for exact ties. It needs no structure and no second attempt. |
| Descend from the first attempt's messages, and drop those that sum to a constant | Chosen for near ties, which do need more bits. The residues supply the test for a constant. |

The residue test is probabilistic, as the content hashes of all caches are. It errs only if a
probability is within the error bound of a midpoint, typically 2^-90, and the difference is a nonzero multiple of the prime. The result would then
be the other neighbour of that midpoint. The Mersenne prime 2^61 - 1 would be faster, but 2^61 is 1 modulo it, so a perturbation of 2^-k - 2^-(k + 61)
would count as zero.

Near ties were not in the first plan. Evidence 100 steps below a tied target moves it by about 2^-150, so they are as common as ties.

## Measurements

Two nodes with 2 million rows each, in chains that start at one root. The times are those of `c8142634` on another machine, and of `656b2d7b`.

| Length of the chains | No tie, s | First tie, before | First tie, after | Tie after a write, before | After |
| --- | --: | --: | --: | --: | --: |
| 25 | 0.020 | 1.2 | 0.019 | 1.1 | 0.027 |
| 1,000 | 0.021 | 4.5 | 0.023 | 4.3 | 0.026 |
| 10,000 | 0.022 | refused | 0.016 | refused | 0.032 |

A query without a tie takes 0.026 to 0.030 s after a write. The residues add 8 bytes to each inexact weight: the first query of the 640-node model in
marginals.md puts 38 kB on its busiest link instead of 28 kB, and later ones 1.5 to 2.5 kB instead of 1.1 to 1.8 kB. In a Bayesian network on 640
nodes, a query after an update below all shared variables on every node puts 1.7 to 2.9 kB there, and after an update of every shared factor 12 to 13 kB
(`measure_link_bytes_of_a_bayesian_network_under_updates`).

## A secret prime

With a fixed prime, three weights suffice to move a tie by a multiple of it, and the last digit was then wrong. `most_probable_states` had a second such prime.

| Design | Verdict |
| --- | --- |
| Confirm each tie exactly | Not built. Below a long chain that needs unbounded precision, unless the chain is dropped, which residues decide. |
| A prime for each query | Not built. Section files store residues. |
| A prime for each node | Not built. Ties between nodes, which are common in `most_probable_states`, would need a second attempt. |
| A prime from the cluster id | Not built. `SHOW TOPOLOGY` reveals it, and a node starts without it. |
| A prime from the verifier in `roles.json` | Chosen. It is random, equal on all nodes and known at the start. |

The prime is a global of the process, because a pointer in each weight would add a fifth to its size. Nodes with different primes prove no equality, so they
refuse at worst. A section file names its prime.
