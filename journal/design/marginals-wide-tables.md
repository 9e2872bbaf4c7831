# Wide factor models

## Problem

A binary lattice of width 18 took 17 s, where a sweep in numpy's doubles takes 0.4 s, and width 20 was refused. A model of width 10 took 3.6 s on one
node, and was refused on 39.

## Arithmetic

| Design | Verdict |
| --- | --- |
| 128-bit integers with an exponent for each weight | Kept for small tables and for wide ranges. It does not vectorize, and takes 40 bytes a weight. |
| Limbs of 52 bits with AVX-512 IFMA | Not built. Other processors would need a second kernel. |
| Pairs of doubles, with one exponent and one error bound for the table | Chosen. A term takes about 14 vector operations for eight cells, and a weight 16 bytes. |

The axes of the small operands go first in each output, so in a sweep the eliminated variable is the last axis, and a block is read with a constant
stride. The last freed table is used for the next one. At width 22 a table has 64 MiB, and a step takes 16 ms, which is 8 GB/s of reads and writes.

## Placement

The guess was that eliminations below the root add edges. By the size rule, almost none pays on a lattice, except at its corners. Those edges are
harmless, but the sweep started at a variable of least degree, which without the corners is in the middle of a side. It then had two fronts. It now starts at an
end that repeated breadth-first searches find, and the order of such a search is a further candidate. This cause comes from reading the code; the two changes were not measured separately.

That left a factor of two, from the direction: a sweep that starts at the query's variable must be passed through again. The cost of a plan now includes that pass.

## Dividing a table among nodes

Not built. If 32 nodes each hold one joint state of five variables, each elimination of one of those makes every node exchange half of its share. At width 22
that is 1 MB, or 4 s of a 2 Mbit/s link, five times in every 22 steps. One node computes those 22 steps in 0.35 s. Conditioning on variables needs no
exchange, but divides only the work of the clusters that have them, which in this lattice is 2% for each. It would pay for a model with a few
variables in all wide clusters, and would need each table's scale, which is now free.

## Measurements

Lattices of 48 columns, or 64 with four states, pinned to one node and spread by column over 40 nodes with links of 2 Mbit/s and 5 ms. The nodes
shared a machine with a load average of about 100, and each figure is one first query. The ignored test `measure_lattices` runs them in one process.

| States, width | A sweep in numpy, s | One node | 40 nodes | Bytes on the busiest link |
| --- | --: | --: | --: | --: |
| 4, 8 | 0.09 | 0.48 | 0.85 | 64 kB |
| 3, 10 | 0.07 | 0.48 | 0.86 | 33 kB |
| 2, 18 | 1.55 | 1.03 | 1.90 | 31 kB |
| 2, 22 | 38 | 16 | 33 | 51 kB |

Those runs precede the choice of the direction. The next ones, at a load average of up to 180, compare it with `c8142634`. The load slows numpy's sweeps too.

| States, width | A sweep in numpy, s | `c8142634`, one node | 40 nodes | `ec1e0d0e`, one node | 40 nodes |
| --- | --: | --: | --: | --: | --: |
| 4, 8 | 0.10 | 2.7 | refused | 0.68 | 1.16 |
| 3, 10 | 0.09 | 2.0 | 2.4 | 0.87 | 0.96 |
| 2, 18 | 3.4 | 5.9 | 6.3 | 1.97 | 2.25 |
| 2, 22 | 47 | not run | not run | 30 | 22 |

`benchmarks/generated/lattices.py --seed 18999` on `379232b9`, at a load average of 400 to 700. CPU times are those of the busiest node.

| States, width | A sweep in numpy, s of CPU | One node: s, s of CPU | 40 nodes: s, s of CPU |
| --- | --: | --: | --: |
| 4, 8 | 0.08 | 0.42, 0.31 | 1.06, 0.31 |
| 3, 10 | 0.06 | 0.50, 0.37 | 1.04, 0.44 |
| 2, 18 | 0.55 | 0.87, 0.74 | 1.34, 0.73 |
| 2, 22 | 25 | 19, 16 | 97, 23 |

The plans of one node, of columns and of a random placement have equal multiplication counts within 1%, at the first three sizes. The further half second on 40 nodes is
the model's way to the root. These queries use a view; a table's residuals arrive in the background. At a load average of 100, width 22 took 23 and 25 s.

## On a fresh seed

Commit `caf47268`, seed 55703, one run each on an otherwise idle 32-core machine.

| States, width | A sweep in numpy, s | One node, s | 40 nodes, s | 40 nodes over one |
| --- | --: | --: | --: | --: |
| 4, 8 | 0.09 | 0.33 | 0.70 | **2.1** |
| 3, 10 | 0.06 | 0.45 | 0.76 | **1.7** |
| 2, 18 | 0.62 | 1.13 | 1.75 | **1.55** |
| 2, 22 | | 16.6 | 17.7 | 1.07 |

The target is 1.5 plus the time of the bytes that must move, which was not computed. The difference is 0.3 to 1.1 s.

On a random tree of 60 million rows (`marginals.py --shapes tree`), the first query took 24.7 s, and one of a what-if view 0.025 s. A rounding tie took 0.015 to 0.027 s, against 0.015 to 0.026 s without one.
