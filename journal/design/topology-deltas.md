# Topology changes as deltas

## The problem

While one link was added, the slowest `count(*)` took 0.96 s on 1,000 simulated nodes, 2.2 s on 2,000 and 5.4 s on 4,000. The change carried the whole topology, each hop
fetched all of it before offering it, and every rank waited for its job's catalog version.

## Options

| Option | Result |
| --- | --- |
| Always log a delta | Wrong for a cluster's first change. Until then each node takes addresses, rates and latencies from its own file, so the voters could get different results |
| **Log the first change whole and later ones as deltas, and flood all as deltas with a checksum** | Chosen. A node on which the first delta gives another checksum fetches that change whole |
| Let ranks decode trees against the previous topology | Not built. A running query starts again once, which costs less than the time of one query |

## Measurements

`cutwise-experiments topology 1 NODE_COUNT`, on links of 2 Mbit/s and 5 ms, without CPU time. Two nodes repeat a `count(*)`. *Whole* is the same build with the delta disabled. Each figure is one run.

| Nodes | Change | Slowest query: undisturbed, whole, delta | Time of the change: whole, delta | Link bytes, with the queries': whole, delta |
| ---: | --- | --- | --- | --- |
| 640 | First | 0.17, 0.85, 0.41 s | 1.39, 0.73 s | 19, 5.6 MB |
| 640 | Second | 0.17, 0.86, 0.17 s | 1.38, 0.46 s | 19, 3.7 MB |
| 2,000 | First | 0.20, 2.50, 0.28 s | 4.62, 2.22 s | 186, 52 MB |
| 2,000 | Second | 0.20, 2.55, 0.26 s | 4.62, 0.55 s | 190, 15 MB |

The run on 4,000 nodes was stopped at 10 GiB during its first change, so there is no figure for it. The simulated nodes share one topology at their start, and each has its own after a change.
Its undisturbed queries took 0.23 s.

## The generator

It stopped at 1,000 nodes. At 10,000, it took 91 s of CPU time, mostly to compute the diameter of each candidate mesh. A search from 64 sites at once, with one bit for each, brings that to 12 s and 400 MB.
The meshes are the same as before.
