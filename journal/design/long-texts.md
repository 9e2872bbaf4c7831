# Long texts

## Problem

On a log of 10 million messages of 92 bytes, first runs took 4.6 times the faster of DuckDB and ClickHouse on a Xeon, and 3.0 times on our EPYC. Any use of a message decompressed its whole block with zstd,
and allocated each text. A search built a searcher for each row, and a regular expression ran several automata to find each group.

## Options for the format

Bytes a row, on a million rows. The last corpus is 228,000 comment lines of Rust libraries.

| Codec | Messages, 92 bytes | URLs with UUIDs, 99 | Comments, 72 |
| --- | --: | --: | --: |
| Sorted, front-coded and compressed by zstd in blocks (estimated) | 32.0 | 26.1 | 18.9 |
| OnPair, 4,096 tokens | 35.7 | 35.4 | 28.6 |
| OnPair, 16,384 tokens | 24.6 to 25.6 | 36.4 | 24.6 to 25.4 |
| OnPair, 65,536 tokens | 24.9 | 34.6 | 24.6 |

Tokens decode in 15 to 55 ns a row, and training with encoding takes 0.8 to 1.5 µs, against 0.3 to 1.2 for the batch encoding. FSST and LZ4 were not tried: ClickHouse's LZ4 takes half as much space again as our batches.
No codec is smallest everywhere, so a segment takes tokens only if a sample grows by at most a quarter. URLs and comments thus stay in batches, and gain only from the changes to the functions.

## Results

CPU seconds of `benchmarks/scan/first_runs/compare.py events`, one run each on a loaded machine. The changes were measured together.

| Statement | Before | After | Faster peer | What changed |
| --- | --: | --: | --: | --- |
| `LIKE '%overcurrent%'` | 2.84 | 0.53 | 1.17 | Tokens, one buffer, and a prepared searcher |
| `max(length(message))` | 2.26 | 0.12 | 0.085 | Stored lengths |
| `regexp_replace` with a group | 31.8 | 3.13 | 1.75 | A one-pass automaton, without the final `.*` |
| `GROUP BY message` | 7.78 | 5.67 | 4.33 | Tokens |
| One meter's messages | 0.49 | 0.06 | 0.80 | Rows decode alone |
| Geometric mean over the faster peer, with a sixth statement | 3.01 | 0.64 | | |
| MB on disk | 455 | 403 | 672 | |

## What remains

A length still verifies the checksum of its whole block. Grouping allocates each text, and partitions 2 million distinct ones. A segment of an earlier format keeps its batches until a compaction rewrites it.
