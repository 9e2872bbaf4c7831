# The message pass, and joins on many text keys

## Problem

A bag of a join tree finds a weight by one key, multiplies, and aggregates by another. `examples/message_pass.rs` of the
operators times that over 35 million stored rows with 200,000 keys on each side. The first guess was that the operators'
overhead made it slow. That was wrong: dense integers already took under three times as long as a plain loop. The time
went into keys that must be hashed, and above all into texts of over 131,072 values, which had no dictionary.

All figures are from one 8-core AMD EPYC virtual machine whose host was shared. The plain loop alone varied from 2.5 to
5.0 ns a row, so only differences of over 2x are certain.

## Changes

CPU nanoseconds a row for a count. Each row includes the changes above it. A star marks a run beside a compiler or
another benchmark.

| Change | Loop | Dense | Sparse | Numbered text | Random text |
| --- | ---: | ---: | ---: | ---: | ---: |
| Before* | 4.3 | 11.2 | 43 | 819 | 1,081 |
| Dictionaries for texts that repeat twice; one merged dictionary for a scan* | 3.3 | 10.8 | | 66 | 129 |
| Text lookups a chunk at a time* | 2.5 | 6.9 | | 41 | 82 |
| The fused pass; dictionaries for integers that repeat four times | 3.7 | 10.2 | 21 | 12.0 | 25 |
| A narrow weight instead of the row index; dense ranges as dictionaries | 4.1 | 9.8 | 21 | 16.7 | 32 |

The last change also ran alternately with its predecessor, three times on 8 million rows. Dense integers went from 11.9, 7.6
and 9.9 ns to 6.3, 5.7 and 8.4. For the other key types the difference was within the noise.

The dictionaries also shrink the rows, from 17.3 to 8.2 bytes with sparse keys and from 18.2 to 8.2 with random texts.
They cost a lookup of few rows more, because it decodes a whole dictionary for each segment. That was not measured.

## Faster hash tables failed

With sparse keys the profile was cache misses in two tables of 3.6 MB each. Runs in sequence, on 10 million rows:

| Table | 200,000 keys | 20,000 keys |
| --- | ---: | ---: |
| Slots of ids, collisions probed one at a time (kept) | 51 | 13.0 |
| Collisions probed in branch-free passes (in `46ae3a9`) | 69 | 21.4 |
| The same, with the key in the slot | 89 | 16.4 |

Huge pages through glibc's tunables changed nothing: 78 and 77 ns without, 78 and 82 ns with. Only fewer lookups helped.

## A dictionary for each segment, or for the fragment

A million rows lack about 1,000 of 200,000 random keys. So no two segments had the same dictionary, and a pass decoded and
translated 34 of them. Three designs:

- **For each segment,** merged during a scan. Compaction still writes these.
- **One file for the fragment.** Not built: a segment would no longer be complete by itself, as replication, content hashes
  and cached partials assume, and every key would always be in memory.
- **For the fragment, copied into each segment** (chosen for bulk loads). The writer keeps the keys so far, and a segment
  stores all of them unless they add over a quarter. After about three segments the bytes are identical, so a scan reuses
  the last translation. The pass starts at the last full segment, whose codes then are the group ids.

`3e2f005`, with 200,000 keys; `separate` selects the first design. It has one run, and the third design three.

| | Sparse integers | Numbered texts | Random texts |
| --- | ---: | ---: | ---: |
| Count on `5ea1b92`, two runs, ns a row | 11.3, 12.0 | 12.2, 18.8 | 22.5, 24.5 |
| With inline texts alone, beside a compiler | 13.4 | 19.7 | 22.1 |
| Count, for each segment | 12.3 | 14.6 | 22.1 |
| Count, for the fragment | 4.9 to 9.7 | 4.5 to 7.7 | 6.4 to 8.2 |
| Encoding, ns a row, for each segment | 123 | 175 | 212 |
| Encoding, for the fragment | 98 to 116 | 128 to 234 | 166 to 249 |
| Bytes a row, for each segment | 8.16 | 5.99 | 8.23 |
| Bytes a row, for the fragment | 8.17 | 5.99 | 8.25 |
| The writer's further memory for a column, computed | 1.6 MB | 4.8 MB | 4.8 MB |

The cost to writes is within the noise, and a reader needs no more memory. The guess that inline texts would speed up
the pass was wrong: its time was in decoding and merging dictionaries, and not in allocating their few new entries. If
every segment has new keys, or the rows come from small inserts, the dictionaries still differ.

Composite keys went through a hash join and two levels of key tables, at 8.5 and 9.2 ns. Their zone maps now number the
tuples in a mixed radix, which takes 4.6 to 8.6 ns.

The last large dictionary used to stay decoded for good, outside the memory budget. A computation now keeps up to 32 MiB of
them under a reservation, and drops them when it ends.

## Millions of text keys

Such a column has no dictionary. Allocating and freeing texts led the profile. A scan now allocates only the selected rows,
and tests a join's keys by hash before that. Collected rows are not interned again, and a message is sorted by reference.
CPU seconds of the busiest node, for seed 88120 of the generator of `d0c88f3` with 10 million rows on 16 nodes:

| | q10 | q21 | q24 | q48 |
| --- | ---: | ---: | ---: | ---: |
| DuckDB | 0.43 | 1.01 | 1.65 | 0.59 |
| `d0c88f3` | 13.7 | 3.4 | 6.8 | 1.3 |
| Chunked lookups; one attempt instead of up to four, from the planner's sizing pass* | 4.4, 4.7 | 5.3, 2.3 | 4.7, 3.1 | 1.7, 2.0 |
| Selected texts only; no interning | 1.8 | 3.4 | 2.7 | 0.68 |
| Sorting by reference | 1.2, 1.0 | 3.0, 2.0 | 2.3, 2.6 | 0.47, 0.67 |

q21 has no clear gain. It builds a table of 565,000 texts, each in its own allocation. [text-keys.md](text-keys.md) continues from here.

The cost model now charges such texts for scans, lookups and messages. Its predictions for q21 and q48 were 27 and 15 times
too low, and are now 3 to 4 and about 2 times too low.

## The path of four tables

`benchmarks/generated/path_join.py` took 6.4 s on `d0c88f3`, beside a compiler, and 4.4 s after these changes. Its three messages travel in
sequence and dominate. The first table is also grouped into 1.6 million groups that its join does not need, at 60 ns a
row. [stages.md](stages.md#overlap) continues.
