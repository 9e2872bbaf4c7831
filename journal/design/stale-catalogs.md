# Nodes with a stale catalog

## Problem

Writes and queries use the local catalog, so that they work through a partition. Directed tests on faf4dea found
five ways in which that lost rows or gave a wrong answer, and one in which a node stayed cut off. The options
below were compared by argument, and only the chosen ones were built. simulation.md has the seeds that find the faults.

## A write during a removal

The leaving node blocked its writes in memory, and a restart forgot that.

| Option | Outcome |
| --- | --- |
| A marker file | Lost with the disk. |
| A quorum read before the first write of each process | No writes after a restart behind a partition. |
| A `leaving_nodes` entry in the catalog | Chosen. A restarted home already needs the catalog version of its candidates, so the block holds once two of those disks have it. A removal takes one more change. |

## Inserts into a dropped table

| Option | Outcome |
| --- | --- |
| A lease on the catalog for writes | Stops writes in a partition. |
| Refuse `DROP` while a home is unreachable | Among 640 nodes one often is, and `DROP` is how a full disk is freed. |
| Move late rows to the new table of that name | Its columns may differ, and a home cannot tell late rows from early ones without trusting clocks. |
| Keep the fragments of the homes that did not confirm | Chosen. The kept table is an ordinary pinned one. A `DROP` takes two changes instead of one, and 5 s longer beside a partition. |

Only the dropping session releases fragments. A background task that finished an interrupted `DROP` could confirm
a home after the client had created the table again and written to it.

Some lost inserts began after the fault had ended. They had checked the table before they waited for the write
lock, and the catalog advanced during that wait. The check is now repeated under the lock.

The first version assumed that a sealed home acknowledges no write under its old catalog. Seed 137 of the
simulation refuted that: a paused home logs an entry as it resumes, and the entry is confirmed once the seal is
lifted. A write now checks its tables again before it is acknowledged.

## Retention

| Option | Outcome |
| --- | --- |
| Detect jumps against the monotonic clock | Misses a clock that is wrong at start-up. |
| Pause whenever a peer's clock differs | One voter at 1970 would stop expiry on every node. |
| The earliest clock of neighbours and voters, ignoring one outlier, and then a quorum read | Chosen. About 12 small calls for each node and table a minute, and a quorum read only if rows expire. |

The time is read before the quorum read, so a pause at any point deletes only rows that had expired under a retention
that still applied. A stored `retention = 90` equals `'90 seconds'`, and rewriting it to days would be a guess.
Expiry therefore pauses for such stored periods until they are set again.

## An omitted node

Every readable fragment reports a catalog version that has all nodes with rows, because a node takes writes only
after all others have stored its addition. So the only gap was a scan that its condition prunes to no home, and
`UPDATE` or `DELETE`, which read their fragment without such a report. Requiring a quorum for every pattern would
also have refused `cutwise_node <> 's005'` on the smaller side of a partition.

## A change that no link carries

The catalog floods over links, so a leaf behind a dead node never learned of its new link, and a removed node never
of its removal.

| Option | Outcome |
| --- | --- |
| Read a new topology file at start-up | Needs access to the cut-off machine, and a file cannot show that it is newer. |
| Accept any member as a neighbour | The leaf must dial if it has the lower index, and routes would use a link that its topology lacks. |
| A short probe connection over each dead link | Chosen. It delivers a catalog snapshot, after which the ordinary handshake succeeds. A removed node gets one byte and no catalog. |
