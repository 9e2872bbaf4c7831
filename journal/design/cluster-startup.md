# Starting 640 nodes on one machine

## Problem

Loading a bundle through SQL would send every row over two 2 Mbit/s links, at about 60,000 rows a
second. So `cluster up` writes each fragment and its replicas to the data directories before any
node runs, and every node derives the first catalog from the same files.

## Measurement

One run with 640 nodes, 1,100 links and 32 million rows in Parquet files from pyarrow and DuckDB. The
8-core machine was shared, with a load average above 30 before the run.

| Phase | Time |
| --- | --- |
| Credentials and seeding, in parallel | 13 s |
| Spawning the processes one after another | 55 s |
| Readiness checks and `ANALYZE` | 18 s |

The nodes then used 2.2 GiB. The first guess for the slow spawning was the replica placement that
each node derives, but that takes 8 ms, and a node's whole start takes under 40 ms of CPU. A spawn
blocks until its child is scheduled, and each running node lengthens the run queue. The supervisor now
spawns from 64 threads. That change was not timed by itself.

## Not done

A client needed 29 ms for each of 640 connections on that machine. The node stores SCRAM verifiers, so
only the client runs the 4,096 hash iterations. Fewer would be safe for a generated password, but
RFC 7677 recommends at least 4,096, and a driver may enforce that.

## Syncs

Start-up later slowed from 26 to 31 s, and the guess was that each node now rewrote its logs. The guess
was wrong. `strace -f -T` of `cluster up` on 32 nodes and a million rows, once each on a busy machine:

| Sync | Calls, 4e75abb | Their total time | Now |
| --- | ---: | ---: | --- |
| Each seeded segment | 778 | 1.3 s | Kept |
| The data directory, mostly after each segment | 1,100 | 1.3 s | Once after each seeded log |
| Each segment again, when the node starts | 778 | 1.3 s | Skipped for a seeded fragment |
| Logs, half of them rewritten at start | 190 | 0.4 s | Likewise |
| All | 3,246 | | 1,500 calls in f9f68ca |

The effect on the time at 640 nodes was not measured. An attempt on 240 nodes ran under a load average
of 50 to 160, and showed only that load.

Credentials took five syncs a node, one after another. They now take eight, because every file is
replaced atomically, but from 64 threads. `cutwise credentials` for 640 nodes, alternately, at a load
average above 100: 12.7, 22.7 and 21.8 s before, and 3.2, 5.8 and 8.4 s after (a `dev` build).
