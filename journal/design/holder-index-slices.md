# No limit on private keys

## Problem

On 640 nodes with 2 million factor rows each, a model has 100 million variables, and every `marginals` was refused: the
[holder index](holder-index.md) stopped at 40 million keys that are not clustered. Variables were never clustered, because their codes
were uniform hashes. A build was also one job, so a fault or its timeout of 120 s discarded all of it.

Unless stated otherwise, figures are from `crates/holders/examples/build_traffic.rs`: the real protocol on a generated mesh of 640
ranks in one process, with payload bytes counted for each direction of each link.

## Codes

Variables now have the codes of text columns: a hash of the name without its last number, plus that number. The number may be
followed by a suffix, as in `pole_7_failed`. By itself this takes 100 million numbered names from a refusal to 5 or 6 kB on the busiest link.

Variables have 56 bits where other keys have 48. By calculation, 48 bits give 100 million random names 18 false pairs of holders, and
2.4 billion about 10,000. For a join each is one message. A variable that seems shared stays in every message up to where its
holders meet, and a collision of two ranges would do that to 100,000 variables at once.

Consecutive keys had a second limit that nobody had met: the exact filter was chosen by its bytes, so one root decoded all of them, at 16
bytes each. Above a million keys the range filter now runs first, and stripes are also bounded by their keys.

## Bits for a private key

A link has the share f of all keys behind it. These are bits for each of those keys, toward the root, by calculation for f = 1/4.

| Filter | Bits | Assessment |
| --- | --: | --- |
| Independent rounds with 16 buckets for each key, as before | 7.9 | |
| Independent rounds with 4, 2 or 1 | 6.8, 6.9, 8.3 | Wrong guess: that cheaper rounds alone would reach 3 bits. Each round pays again for the bits that locate a key |
| **One bucket for each key, then 1, 1, 2, 3 and 4 further bits of the shared buckets** | 4.6, and 1.8 in the other direction | Chosen. A link also stops carrying a bucket once it is known not to be held on its other side |
| Filters that alternate between the two sides | About 3 in each direction | Not built. It is a protocol of two parties. In a tree, what lies beyond a link is known only after the siblings have reported |

The first level alone needs log2(1/f) + 1.44 bits for a small f, so 3 bits are out of reach where few keys are behind a link. Between two equal
ranks the test `private_key_takes_about_three_bits_between_two_ranks` requires under 3.7. Six levels are six round trips, so smaller builds use one or three.

## Trees

For 12.8 million random names:

| Trees | Busiest link, bytes | All links |
| --- | --: | --: |
| **Eight shallow trees with different roots, as before** | 607,997 | 110 MB |
| Packed trees to one root | 1,236,520 | 140 MB |
| Packed trees to each of 2, 4 and 8 roots | 632,299; 525,888; 442,325 | 138, 135, 124 MB |

Wrong guess: that packing would gain a factor of three. The links of the roots are the bottleneck, so more roots matter more. Packing for eight
gains 27%, for 27 trees up to 19 hops deep and 0.1 to 0.2 s of planning for each slice. It was removed again.

## Resuming

| Option | Assessment |
| --- | --- |
| Slices in one job | Bounds memory only |
| A file for each slice | Not built: a second format, with its own validation and eviction |
| **Each slice publishes a partial epoch** | Chosen. An epoch is valid for any subset of known keys, so saving, restoring and eviction exist already. A rank that lacks a slice installs nothing, and the rule for a lost epoch repairs it |
| Copy partial epochs to the replica | Not built: 48 bits a key on a link, against 3 to 5 for the build |

The slice's width follows from the counts of the build itself. Any step that would exceed a node's memory narrows the range, so clustered
keys take one slice where random ones take eight.

Two faults appeared in the test with restarts:

- The leader first tried the three checkpoints in successive jobs. A node that returned between them made the oldest one succeed, and the build
  went back from 37% to 25%. The ranks now choose the checkpoint in one reduction.
- Each retained partial epoch kept its own copy of the pending keys once a write had changed them: three times the memory. A later
  partial epoch can be cut back to an earlier one, so only the latest is kept.

## Updates

A fold sends each changed code whole, and every hop waits for the whole message. By calculation the 156,000 keys of one node that lost its files take
80 s over 20 hops, and over 2 million keys caused a new build. An update sends the changed keys' hash buckets to all ranks in pipelined stripes, and then runs an
ordinary build on the keys in those buckets. It needs no directory, and no saved filter.

A directory that is partitioned by hash was not built. So above about 4 million random keys, a query with pending keys still takes three passes
over the tree, and one with over 24 kB of them waits for the next epoch.

## What still refuses

`OversizeIndex` became `RefusedIndex`, which carries its cause. Two causes remain: a node lacks the memory for its own keys, or over a sixteenth of the keys,
and over 6 million, are shared. Without the stored refusal, each query would repeat a failing build.
