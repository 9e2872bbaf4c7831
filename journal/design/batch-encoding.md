# Encoding rows for the links

## Problem

A link carries 250 bytes a millisecond, so a byte costs 4 µs at each hop. Most messages are partial aggregates
of one to a few thousand rows.

## Options

Bytes, from the `encoding_sizes` example. The rows were sorted for all three.

| Message | postcard (the first version) | postcard and zstd level 3 | Bit-level codes (chosen) |
| --- | --- | --- | --- |
| One count and sum | 16 | 25 | 10 |
| 16 groups | 88 | 97 | 59 |
| 5,000 consecutive keys | 15,007 | 10,196 | 9 |
| 5,000 random keys | 18,991 | 16,499 | 7,198 |
| The same keys as text | 79,839 | 31,187 | 7,221 |
| 5,000 keys with exact float sums | 79,752 | 51,379 | 49,575 |

zstd enlarges small messages, and does not see that sorted keys have small gaps. Encoding 5,000 random keys
takes 0.14 to 0.21 ms on a shared machine, and saves 37 ms on each link. Exact float sums hardly compress
under any option: their low bits are random.

## How the codes were chosen

The first plan had a separate codec for each of ranges, bitmaps, Elias-Fano and dictionaries. Composing a few
transforms over three codes covers them with less code: a range is a constant difference, and a bitmap is a
Rice code with no low bits.

A test requires random key sets to stay within 1.1 times their entropy, at 14 densities from 1e-12 to 0.97.
Rice-coded gaps passed up to density 0.62. Two denser cases failed first:

| Density | Ratio | Cause | Fix |
| --- | --- | --- | --- |
| 0.7 | 1.135 | The first exception's gap could be 0 while all others were at least 1, which moved the frame of reference and cost 0.4 bits a gap | Count positions from 1 |
| 0.9 | 1.125 | The exceptions were nearly all equal, but a Rice code spends at least one bit on each | Code exceptions of exceptions |

Text identifiers are split into a stem and a number, which makes them cost what integer keys do. It takes ten
times the CPU of integer keys, 1.5 to 2.6 ms for 5,000, against 96 ms saved on each link.

## Bounding the decoder

Nine bytes describe 5,000 keys, and a few more could describe billions. A fixed limit would either refuse
legitimate batches or still allow gigabytes. Instead the decoder has a budget of values for each input byte,
and the encoder pads to it. A range of a million keys then takes under 300 bytes.
