# The largest node's time for each row of a per-key query

## Problem

At full size, windows, percentiles and self-joins by key took 1.3 to 4.3 s, because the largest node spent 20 to 50 ns on each of its
60 million rows ([full-size-shuffle.md](full-size-shuffle.md)). The rooflines are about 2 ns.
