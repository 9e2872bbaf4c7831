# Text keys and large key tables

## Problem

On generated workloads, the slowest tenth of the queries took several times DuckDB's CPU time. Flat profiles of the busiest
node, one for each query of seed 88120 with 10 million rows on 16 nodes, showed two causes. With millions of text keys, the
allocator had up to 35%. With integer keys, cache misses in key tables had up to 50%.

All figures are single runs on an 8-core AMD EPYC virtual machine whose host was shared. The same binary varied by up to 2x
between runs, so the profiles, and not the totals, guided most changes.

## The representation of a text

| Option | Verdict |
| --- | --- |
| One allocation for each text, recycled between chunks (until `5ea1b92`) | Recycling does not help tables and messages, whose texts stay alive. |
| One buffer with offsets for each dictionary | Not built. Every conversion to a value would copy its text, so a long text that many rows share would be multiplied outside the memory budget. |
| 24 bytes, inline up to 23 bytes and shared above that (chosen) | No allocation for keys, and comparison by three words. `smol_str` has this layout, but gives no access to the words, which the decoders and the hash below need. |

Most text keys are a stem and a number. Their hash in memory is the stem's hash plus the number, so the table of integers
beneath becomes an array, and a filter a bitmap. Texts with one stem cannot collide, so they are not compared at all. Texts
without that form are hashed and compared as before. The hash that routes rows is unchanged.

## Changes

CPU seconds of the busiest node. Each row includes those above it. q31, q25, q12 and q26 have text keys.

| Change | q31 | q25 | q12 | q26 | q43 | q51 | All 21 with DuckDB over 0.1 s |
| --- | ---: | ---: | ---: | ---: | ---: | ---: | ---: |
| `5ea1b92`, two runs | 9.9, 11.9 | 5.7, 4.5 | 1.6, 0.91 | 0.90, 0.59 | 0.73, 0.60 | 0.37, 0.58 | 23.7 |
| Inline texts | 2.7 | 3.2 | 0.85 | 0.77 | 0.67 | 0.37 | 12.6 |
| Consecutive hashes; tags in hashed slots; one sizing of a build; no hashing of dependent key columns; filters from anti joins | 0.45 | 3.0 | 0.47 | 0.86 | 0.38 | 0.20 | 8.6 |
| No comparison within one stem; dictionaries looked up in their order; faster sorts of texts; two runs | 0.46, 0.39 | 3.3, 2.3 | 1.0, 1.1 | 0.58, 0.30 | 0.77, 0.57 | 0.41, 0.24 | 10.6, 8.6 |

In the last row q12 has another plan, and the other differences are within the noise. The comparison of stored texts, 11 to
12% of q12 and q25, left their profiles. q31 gained from the anti join's filter, which empties a build side before 20
million pairs are formed.

These were not timed by themselves. Each has the share of the profile that prompted it:

| Change | Share |
| --- | --- |
| Products of doubles and counts are summed as two doubles | Big-integer products were 10% of q12, and 46% of one query of seed 7304 |
| Large dictionaries are concatenated without hashing | 7% of q25 |
| Texts of one stem are hashed as words | 18% of q26 |
| Short candidate lists of a join are copied without a call | 11% of one query of seed 7305 |

Dense groups also stay in one table up to 4 million, and runtime filters pass through `UNION ALL`.

## Result

CPU time of the busiest node over DuckDB's, from `run.py --rows 10000000 --phases first`. The two commits ran at the same
time on four cores each. The later one also has other plans. Seed 51724 was drawn after the last change.

| Seed | Commit | Median | p90 | Worst |
| --- | --- | --- | --- | --- |
| 88120, three runs | `5ea1b92` | 0.65, 0.63, 0.61 | 3.5, 3.4, 4.0 | 38, 41, 39 |
| | `3e2f005` | 0.56, 0.52, 0.59 | 2.0, 1.9, 2.1 | 3.6, 4.0, 3.5 |
| 51724 | `5ea1b92` | 0.96 | 3.2 | 13.1 |
| | `3e2f005` | 0.94 | 2.0 | 4.6 |

The tail shrank and the median hardly moved, so the target of 0.5 and none above 2 is missed. The worst queries of seed
51724, a cycle with percentiles and two reconciliations, were not profiled.

## What did not help

| Guess | Measurement |
| --- | --- |
| Vector gathers are slow | Only with a bounds mask: 0.99 ns a key, against 0.50 with a clamped index and 0.45 in scalar code. Arrays now end in a sentinel. |
| Software prefetching | 3.4 ns against 3.9 in a table of 16 MiB, 6.3 against 7.9 in 64 MiB, and slower in small ones. Not used. |
| Huge pages for large tables | The first touch cost 2.2 to 3.2 ns a byte instead of 0.5, and lookups were no faster. |
| Keeping freed memory, by glibc's thresholds | Page faults stayed at 5.5% of the mean profile, against 5.8%. That is the second run of the last row above. |

## What remains

The mean profile is flat: 10% lookups in key tables, 7% the kernel's other work, 6% page faults, 5% the allocator, and 4 to 5%
each for filters, gathers and checksums. The worst queries send hundreds of thousands of rows over the links, which DuckDB
never does. Sorting, encoding and decoding those, with the system calls for their small frames, is much of their time: the
kernel alone has 24 to 31% of q25 and q43.

## The cost model

The time of each stage in `EXPLAIN ANALYZE` was compared with its estimate, where the row estimates were within 2.5x.

| Cost | Measured over estimated | Before, ns | After, ns |
| --- | --- | ---: | ---: |
| A text in a message | 0.4 | 1,000 | 250 |
| The lookup of a text | 0.5 to 0.9 for the stage | 100 | 45 |
| A row of a message | Mostly 0.6 to 3.3 | 120 | 170 |
| An entry of a table | 1.7 to 3.4 for 400,000 to 1.3 million groups | 25 | 45 |

A scan is now priced by the share of its rows inside its time bounds.
