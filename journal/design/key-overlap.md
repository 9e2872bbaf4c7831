# Overlap, references and preparation after a load

## Problem

A first run lacked what later runs of its shape get, and no statistic told how two key sets overlap.

| Case | First run | With what was missing |
| --- | --- | --- |
| A two-column join whose matches are all local, on 32 nodes | 605 kB on the busiest link | 7 kB |
| `load_per_meter_model` at full size | 17 s, to fill the slices of the registry | One round trip |
| Two pinned sets of 500,000 keys, with 100 different or 500 equal ones | 480 kB | 97 and 230 kB, rewritten in SQL |

On three generated workloads of 64 simulated nodes, a second run with `eager_setup` was over 15% faster for 17 of 150 queries. Of the 15 whose plans we read, 13 had a `Lookup`.
**A wrong guess:** that missing holder indexes were the main loss of first runs. It was missing slices.

## How overlap is measured

| Option | Assessment |
| --- | --- |
| A new sample of the least key hashes, for each column and tuple | Not built. It needs a pass over all rows, because a sample of blocks misses most of the least hashes of a key with few rows |
| The same in the sizing pass, for any filter | Not built, for that reason: the pass reads at most a million rows, and the overlap of two such samples is the product of their shares |
| **Compare the HyperLogLog registers that every segment already has** | Chosen. They sample by hash with one function, and cost no read. Each column's statistics grow by 256 bytes |

The registers resolve a similarity to about 0.07, and show missing keys only if the sets differ in size by less than about 30 times. A much smaller set is a selective filter anyway.
The planner takes a bound two standard errors above the estimate. After a join that removes keys, the column has no sketch, so that no later join removes them again.

## What failed

| First version | Effect | Repair |
| --- | --- | --- |
| Any two columns with a product of 0.7 to 4 times the rows were a key, and all such pairs were compared | Chance pairs such as a grade and an amount formed a domain of 1.8 million shared keys | A narrower ratio; only the sides of one reference are compared; a fragment with too many keys for its rows excludes a pair |
| Equal names sufficed for a reference | About 60 fills in a schema of 32 tables that all have a column `code` | Only a primary key is matched by its name alone |
| Every column had a sketch | The statistics of 12,000 columns with three values each no longer crossed a slow link in three minutes | No sketch below 16 values |
| The search had 0.1 instead of 0.125 of the excess time, at 5 instead of 3 µs an alternative | Seven of 100 plans cost over 1.2 times the exhaustive search's | Reverted |

## Prepared slices or a cheaper transfer

For the registry, a static function from ids to models and a reconciliation of the ids would send about 5 bits a key, where the fill sends 25. That would speed up one column of one join by
a factor of 5, with a new exchange. Prepared slices reuse `Lookup` unchanged, serve every column, and take the transfer off the query. They cost up to 90 s of background traffic after a load, for tables
that may never be joined. Under writes, the first join still pays a round trip to the home for the new keys, so the planner charges one.

## Reconciliation

Bucket digests are plain aggregates and joins, so they need no new operator. They cost about 5 bits a key, where an invertible Bloom table would cost only the difference, but needs its size in advance.
The digest has 62 bits and not 128, because a second one would double those bytes. Only integers qualify: two texts can have one hash under every seed.

## Remote rows

- `estimate_remote_share` took the fragments for equally large, so a value that the small ones lacked seemed local. It now weighs them by their rows.
- `feeder_peaks_of_region` restarted twice, because its partial groups seemed to be on their feeder's node. Sketches cannot show that 2% of the meters are shared, but the holder index counts them. A
  feeder with 200 such meters has groups on its neighbours too, and each of those must move. On the modelled grid, the first estimate rose from 0.3 to 1.07 million
  remote groups beside 0.85 million resident ones. At full size, the first attempt had measured 7.1 million beside about 6.5 million.
- The honest estimate made the search switch to plans that hid it, twice. One aggregated again before the exchange, and so lost the count of remote rows. The other moved raw readings, because a region
  that was joined last left all feeders in the estimate. Columns now record the scans that they determine, so a filter on the region keeps an eighth of the feeders in any join order.

## Results

Each figure is one run. The second build also has other work of the same day, such as the shuffle to all nodes.

| Case | Before | After | Method |
| --- | --: | --: | --- |
| The two-column join | 2.74 s, 605 kB | 0.17 s, 1 kB | 32 processes on a busy machine; the bytes are those of the busiest link |
| 500 equal keys | 480 kB | 333 kB | The same. In simulation, the key filter alone took 161 rounds where moving the keys took about 300 |
| 100 different keys | 484 kB | 317 kB | The same. The rewrite took 209 kB in that run |
| A self-join whose `day` seemed local | 649 kB | 128 kB | The same |
| `load_per_meter_model` | | 24 rounds, for a limit of 56 that assumes a transfer | 48 simulated nodes with 70 million readings |
| `feeder_peaks_of_region` | 127 rounds | 104 rounds, in one attempt | The same. Not yet measured at full size |
| 78 generated first runs over their reference time: median, 90%, worst | 1.26, 1.93, 3.9 | 1.26, 1.95, 5.1 | 64 simulated nodes, without CPU time; seeds 77301 and 77303, drawn afterwards |

**The generated workloads did not gain overall.** Seven queries became over 15% faster, three of them by 1.7 to 2.6 times, and four slower. The worst, an as-of join, took 2,872 rounds instead of 1,510 with
a plan that was predicted at 1,004. The second run also began after 130 s instead of 45, so more indexes existed and were folded beside its queries.
