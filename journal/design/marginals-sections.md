# Marginals on 60 million rows

## Problem

A compiled binary chain took about 270 bytes a row, so `marginals` was refused at 6 million rows. A restart, or a query that
needed the memory, discarded the compilation. The user's models have up to 60 million rows on a node with one core and 4 GiB.

## How to divide a fragment

Any summary of a part must keep the variables that other parts have, so the division decides everything.

| Division | Verdict |
| --- | --- |
| By segment, or by range of `factor_id` | Not built. In a tree that is numbered from its root, a factor's parent is in another range, so half of all variables would be boundary. A segment also takes over a second to expand, and a compaction replaces it. |
| Union-find with a size limit, in row order | Not built. A ladder whose rails come before its rungs is cut along every rung. |
| Subtrees of a spanning tree | Not built. A search can follow the two rails of a ladder as separate branches. |
| Subtrees of the elimination tree of a reverse breadth-first order | Chosen. It needs no fill and 60 bytes a factor. A test shuffles the ids and rows of five shapes. |

Rows of one section are then scattered over the table, so the section file holds a copy of them, about 20 bytes a row.

Changes are the difference of two sets of row ids. journal/design/marginals.md rejected row ids because a transaction that rolls back
uses its ids again. That holds only for the provisional range, which now stays out of the file. The row hashes and the patching
of a forest were removed; they are in `faf4dea`. A wide model that does not shrink in sections now compiles its whole local
stage after a write. That case was not measured.

## Measurements

`benchmarks/generated/marginals.py`: release builds, two nodes on an idle 32-core machine, the home bound to one core, a pinned
table, every answer checked. The commits alternated three times, with new seeds. Times are in seconds, over a 5 ms link.

| 2 million rows, all three shapes | `faf4dea` | `d8c5a88` |
| --- | --- | --- |
| First query | 2.4 to 4.9 | 1.1 to 1.8 |
| New evidence | 0.013 to 0.021 | 0.014 to 0.021 |
| After a write | 0.029 to 0.086 | 0.021 to 0.034 |
| After a restart | 2.4 to 5.2 | 0.028 to 0.041 |

| First query on 60 million rows | Chain | Ladder | Random tree |
| --- | --- | --- | --- |
| `d8c5a88` | 47.2, 38.7, 36.6 | 49.5, 40.5, 39.2 | 73.4, 65.0, 62.5 |
| `c48bcda`, with `44b5b39`, in a later series | 34.0 to 40.6 | 39.4 to 42.6 | 47.6 to 52.1 |

New evidence costs about 5 ms more CPU than before, because its section is compiled on demand.

- The tree's excess over the chain grew from 0.2 to 0.45 µs a row with the size, which points to cache misses in interning and in
  the two traversals. `44b5b39` handles 256 items at a time, and loads their data first.
- A priority queue and hash sets in the ordering had 15% of the profile. Taking safe variables in rounds, with small vectors as
  sets, removed them from it. The time on a busy machine did not show a gain: 1.4 to 1.8 s before, and 1.6 to 1.8 s after.
- The profile is now flat. The 128-bit arithmetic has 7% of it, so the floor is about 3 s for 60 million rows. Getting near that
  needs a second compiler on flat arrays, and array columns that are not decoded into one allocation for each value.

## Scattered updates

A query compiled every section that had changed since the last one, at 5 ms each. `marginals.py --shapes chain --rows 8000000
--update-seconds 100` updates 100 factors a second and runs 49 queries. Each row is one run beside other benchmarks, and
includes the changes above it.

| Seconds | Median | Maximum |
| --- | ---: | ---: |
| `d0c88f3` | 1.05 | 3.9 |
| Sections of 2,048 rows; changed sections summarized in the background | 0.36 | 1.2 |
| A new file is used only after the writes during its build are summarized | 0.45 | 1.7 |
| Summaries saved outside queries | 0.30 | 1.4 |
| Queries preempt builds | 0.26 | 0.98 |

The slow queries came in one stretch. The guesses that a new file or a sync caused them were not confirmed. Longer runs showed
growth: every added row opened its variables, so each update added two variables to the forest over the summaries.
These runs have 68 to 100 queries. The changes of one row were not measured separately.

| Seconds | Median | Maximum |
| --- | ---: | ---: |
| As above, for 136 s | 0.45 | 1.44 |
| A variable opens only if another section has it; queries and the background share each summary at once; the background runs every 0.2 s (`4aa33f7`) | 0.14 | 0.54 |
| Added rows are decoded once for each block; the hashes of the file's last rows stay in memory, so their compaction reads no section (`2311272`) | 0.12 | 0.48 |
| The same, beside one other benchmark instead of 32 nodes | 0.10 | 0.26 |

The slowest queries still come in stretches, probably beside a rebuild. The benchmark binds the node to one core after its start, so the
node counts two cores and seldom preempts.

## Nested sections and flat arrays

These figures are CPU times of single runs on a 32-core machine with a load average of 75 to 300, which varied by up to 70% between runs.

A write made the next query decode and compile the summaries of all sections. Patching that forest's messages would have covered only new weights,
and kept all summaries in memory. Instead, the partitioning is applied again to the sections, so a write compiles three small sections.

| Building the file for a random tree of 60 million rows | Seconds |
| --- | --: |
| `c8142634`, in a node | 68 |
| Flat arrays from the decoder, a flat loader and elimination, two scans instead of a spill file | 39 to 51 |
| Huge pages, prefetch instructions, one buffer for all sections, an inner loop over the summed variable | 24 |
| Long search levels in ascending order, and the digests below | 22 to 39; 25 in a node |

The changes within one row were not measured separately. **The aim of four times the roofline of 1.7 s is missed by a factor of almost four.** The
profile is flat: loading, planning and computing sections have about 26%, partitioning 17%, the kernel's page faults and copies 15%, decoding the two scans
13%, interning 9% and digests 4%. The roofline has no partition, no file and no extended precision. Peeling leaves before the search, and storing
variable numbers instead of names in sections, would each save about a tenth.

The wrong guess was that allocation was the main cost. Without it, the tree still took twice as long as the chain, mostly in TLB misses.

Two costs appeared only at this size:

- One update makes storage rewrite its segment, and validating that segment read every section with one of its rows. The file now has a digest for each
  1,024 row ids, which replaces the hashes of its last rows.
- Under 100 updates a second, queries grew from 0.05 s to 0.25 s in 150 s, because each identified every changed section. With additive digests and a
  descent from the roots, the fixed cost after 40,000 updates fell from about 75 to about 40 ms. Most of the rest is in the sets of row ids.
  The median of 74 queries in those 150 s fell from 0.13 to 0.07 s. The slowest took 0.37 s before and 0.41 s after.

A view that changed one factor took 8.3 s, for a scan of the arrays. Flat arrays bring such a scan from 17 s to 2.0 s, and looking the factor up in the
sections brings the query to 0.05 s. A cache of each segment's changed rows was not built, because it would not help a first run.

On 640 machines, four of five first runs took 0.34 to 0.40 s, and the very first 0.97 s. It sends every residual to its parent, with 48 kB on the
busiest link, and no node used over 0.06 s of CPU. marginals-latency.md removes that.

## A further attempt at the build time

The random tree took 20 to 30 s of CPU time on one core, depending on the machine's other work. A profile with call graphs has 27% in compiling sections, 15% in
partitioning, 12% in interning, 13% in the kernel's page allocation, and only 6% in decoding. No function has over 7%.

Prefetching every probe of the interner and two more random accesses, a cheaper row digest, and strides on the stack together gave 19.8 and 19.9 s against 21.8 and
20.3 s, in alternating runs. Only the prefetches were kept, and they were not measured alone. **The aim of 6.8 s is still missed, by a factor of three to four.** The roofline is one pass that interns and
eliminates in doubles. Without its section compiler and its partition, this build would still take 12 s, so no single change reaches the aim. It would take a section file that refers to
the table's rows instead of copying them, and that makes each query and write decode scattered blocks.

The model of the full-size workload has 16 rows a factor instead of 4. Its first query on 62 million rows took 14 s of CPU time.

The first replica had its file ready, but summarized writes only once it had been queried. Its first query could thus compile every section again. It now summarizes them as the home does.
