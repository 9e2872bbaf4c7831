# Lookups after a failover

## Problem

After the registry's home stopped at peak, one `load_of_postcode` took 7.96 s on 1,000 machines and
4.87 s on 640.

## Diagnosis

We suspected that every node fetched its slice again from the replica, or that the replica's caches
were cold. The driver's records ruled out both: `load_per_meter_model`, which uses slices, took 0.44 s
while the slow query ran.

The slow query had changed its plan. A failed-over home is joined to its host by a free link, and the
host is one of the requesters, so the minimum cut between the home and the requesters was infinite.
Filling slices was priced at zero, and the query fetched the whole registry instead of broadcasting
one postcode. The same error understated any transfer between that home, or its host, and the whole mesh.

## Changes

The set-up is that of `journal/design/byte-dominated-queries.md`, with one run each.

| Change | Query | Before | After |
| --- | --- | --- | --- |
| A cut leaves out the nodes on the root's machine | First `load_of_postcode` after `SIGSTOP`, 300 nodes | 743 rounds, 734 kB on the busiest link | 45 rounds, 6 kB |
| A response has match counts in the request's order, instead of the keys | First `load_per_meter_model`, 500 nodes | 1,178 kB on the bridge, or 4.7 s | 739 kB, or 3.0 s |

The requests now set the time of a first lookup.

The first suspect was real for a table that is written, which the benchmark's registry is not: a
replica has no history of versions. It now recognizes a version that has only gained rows as a prefix
of its own.

## Open

An update or delete between the last lookup and a failover still refills the slices. The replica
could record versions as their announcements pass, but its copy is known to match the home's only
while it is pinned, and a wrong version would give a wrong answer.
