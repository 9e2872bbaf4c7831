# Marginals: compile once, propagate changes

Timings are from release builds on a shared 8-core machine with a load average of 20 or more, and
are single runs unless stated. Byte counts are deterministic. The measurements are the ignored
`measure_*` tests of `cutwise-inference`.

## Problem

Every query brings new evidence, but the model rarely changes. Eliminating variables anew for each
query reads every factor on every node, which takes 3 to 6 s for a fragment of 2 million rows. So
the junction tree is compiled without evidence and cached, and a query recomputes paths in it. The
price is that evidence cannot reduce the width of a model.

## Where to root the tree

A failure model on a 640-node mesh, with five coordinators and six observations a query:

| Root | Bytes on the busiest link | Time of all ranks on one thread |
| --- | --- | --- |
| Each query's coordinator | 23,358 to 33,140 | 125 to 133 ms after the first query |
| The mesh's centre, first query | 27,564 | 163 ms |
| The mesh's centre, other coordinators | 1,061 to 1,776 | 25 to 31 ms |

The centre was chosen. The estimate before measuring was 350 kB for an uncached query, which would
have made the fixed root essential. That was ten times too high for this model: an uncached query
costs only about 0.1 s of a 2 Mbit/s link, which is also about what a failure that changes the tree
should cost.

## Depth of the junction tree

A query costs the length of its paths. With 2 million rows in one connected component, the worst
time with new evidence was:

| Order | Chain | Star | Ladder |
| --- | --- | --- | --- |
| Min-fill, with safe eliminations taken by height and products of at most 8 inputs | 0.2 ms | 0.1 ms | 1,100 ms |
| Also postponing the separator after every 2,048 clusters of a path | 4.4 ms | 0.1 ms | 12 ms |

A cache for each connected component would not have helped any of the three. Taking variables by
height contracts chains, but an inner variable of a ladder adds three edges, so min-fill works in
from the ends and builds paths of over 100,000 clusters. The second rule fixes that. It does not
apply to the chain, whose difference is scheduling noise.

## Wide models

- Min-fill is known to exceed the treewidth of lattices, so an expensive plan is compared with a
  sweep order. Min-fill alone was not measured.
- A sweep of a 20 by 20 grid has about 77 million message entries by calculation, or 2.4 GB. Long
  chains of large messages are therefore stored only at checkpoints. The first downward pass
  recomputed from the checkpoint for every cluster: all variables of a width-20 band took 34 s, and
  the grid had not finished when the run was stopped after 170 s. Recomputing each section once
  gave 22 s and 23 s.
- The profile had 76% of its samples in the dense kernel. Replacing the three data-dependent
  branches of 128-bit addition and multiplication with selects changed the CPU time of a width-20
  test from 0.54, 0.57 and 0.56 s to 0.58, 0.38 and 0.40 s, in alternating runs.

## Not done

A write to a fragment recompiles all of it: 3.6 s for 2 million rows on a running cluster. Its
profile is flat, with allocation the largest share. A large model that changes between most queries
would need a local stage for each segment.
