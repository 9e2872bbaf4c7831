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

The residue test is probabilistic, as the fingerprints of `most_probable_states` and the content hashes of all caches are. It errs only if a
probability is within the error bound of a midpoint, typically 2^-90, and the difference is a nonzero multiple of the prime. The result would then
be the other neighbour of that midpoint. The Mersenne prime 2^61 - 1 would be faster, but 2^61 is 1 modulo it, so a perturbation of 2^-k - 2^-(k + 61)
would count as zero. The prime is fixed, because section files store residues.

Near ties were not in the first plan. Evidence 100 steps below a tied target moves it by about 2^-150, so they are as common as ties.
