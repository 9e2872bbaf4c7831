# Scan kernels

## Problem

A first-time query costs one decode, filter and grouped sum of every row, and sums must be exact. The
`scan_roofline` example times those against a plain loop over arrays.

## Segments instead of Parquet

An earlier measurement put Parquet decoding alone at 8 ns a row for three columns, which is all the time
that DuckDB needs for the query. Segments use only schemes that decode without a branch per value. Decoding
and summing a decimal column takes 0.4 to 0.8 ns a row.

## Changes

The four builds ran alternately three times on 2 million rows. Each cell is the range, in nanoseconds a
row, of the fastest of seven runs. The machine was shared, with a load average of 55 to 90 on 8 cores, and
the plain loop itself varied from 0.9 to 3.9. So only differences of about 2x mean anything.

| Case | First version | A | A and B | A, B and C |
| --- | --- | --- | --- | --- |
| Decimal sum, no key | 1.0-1.2 | 1.0-1.1 | 0.5-0.7 | 0.4-0.8 |
| Dense key | 3.5-5.4 | 3.0-5.5 | 2.2-3.6 | 2.3-5.4 |
| Sparse key | 7.0-11.5 | 6.3-13.1 | 6.1-7.2 | 4.1-8.6 |
| Exact sum of doubles | 9.6-17.6 | 9.0-15.6 | 8.9-11.1 | 5.4-10.2 |
| 1% of rows selected | 3.7-5.8 | 1.8-2.4 | 2.0-2.4 | 1.4-2.3 |
| By day | 5.3-7.3 | 5.5-5.7 | 2.3-2.6 | 1.4-2.2 |
| `sum(CASE ... ELSE 0 END)` | 139-196 | 99-159 | 7.6-9.5 | 5.0-9.6 |
| Exact sum of products | 157-347 | 164-204 | 16-22 | 12-20 |

- **A. Vector instructions chosen at run time.** A few slice loops are compiled for AVX2 and AVX-512, and
  selection masks become indexes eight at a time. That halved selective filters. We expected it to help
  grouped sums too, and it did not: they are bound by scattered loads and stores.
- **B. No generic values in sums.** `CASE ... ELSE 0` mixes the scales 3 and 0, and an exact product is a
  big integer, so both fell to one value at a time. Each branch now adds to a sum of its own scale, and a
  product is split into two doubles with a fused multiply-add. Each gained over 10x. The same build evaluates
  a time bucket only on a chunk's least and greatest time (2x by day). It also converts doubles to fixed
  point in vector instructions and probes hash tables without a branch; neither gain exceeds the noise.
- **C. Found in profiles of real nodes.** The bit-packing library's delta decoder called each intrinsic as
  a function, about a sixth of a filtered scan, and a plain prefix sum replaced it. Sparse keys that repeat
  in the same order now need one probe a run; that lookup was 14 to 23% of three reference queries. The
  example's keys are random, so it exercises neither, and their separate gains were not measured.

## Exact sums of doubles

A full superaccumulator is over 2,000 bits a group, which would not stay in cache for thousands of groups,
so it was not built. Each group has a 128-bit integer with a unit that all groups share. It holds values from
2^-41 of the first chunk's largest upward. Others go to an arbitrary-precision remainder, and the unit is chosen
again when they become frequent. Doubles still cost two to three times what decimals do, and are the next
thing to tune.
