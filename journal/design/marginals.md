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

## Writes

marginals-sections.md replaces the design of this section.

Any write or compaction used to recompile the whole fragment. Three designs were considered:

| Design | Verdict |
| --- | --- |
| A local stage for each segment, or each range of `factor_id` | Not built. A segment has a million rows, and without locality in the ids every variable is shared between the stages. |
| Treat a changed factor as evidence that replaces a leaf | Not built. It covers new weights, but no new factor, state or variable. |
| Remove the clusters above the change, and give their inputs to the merge stage | Chosen. It covers every kind of write, and reuses the merge stage unchanged. |

Changed factors are found from a sum of row hashes for each factor and part. Row ids would be cheaper,
but the ids of a transaction that rolls back are used again.

Two things would have given wrong answers. A cached merge stage was identified by the rows of its inputs,
but equal rows leave different residuals when they patch different bases, so the identifier now includes
the base. And a message that is recomputed on demand never reports a change, so it may not join a residual.

A chain of 2 million rows on one of two node processes, queried with psycopg. The versions alternated three
times; the first two rounds of the old version ran beside compilers.

| Query, s | `4e75abb` | `035982f` |
| --- | --- | --- |
| First | 13.8, 18.6, 4.4 | 4.6, 5.8, 4.4 |
| After an `UPDATE` of one weight | 8.6, 19.7, 3.5 | 0.019, 0.036, 0.021 |
| After an `INSERT` of a factor that closes a loop | 26.0, 18.5, 3.5 | 0.037, 0.039, 0.024 |
| After a `DELETE` of a factor | 23.6, 14.0, 3.4 | 0.042, 0.024, 0.025 |
| Peak resident memory, MiB | 972, 960, 1,300 | 636, 653, 636 |

The answers were equal. Patches accumulate against the last full compilation, so a model that keeps
changing in new places still pays for one now and then, inside a query.

## Memory

The cache had 1 GiB of its own. A fixed share of the node's limit would not hold the model above, which is
charged 522 MiB. So compiled stages reserve from the budget of queries, and a reservation that does not fit
evicts them. The working tables of a downward pass are not counted.
