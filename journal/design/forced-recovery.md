# Recovery without silent loss

## Problem

Fault tests lost nothing, but an operator who ran the printed command did: 8 to 21 of about 45 rows with one replaced disk, and
45 s of writes where a former candidate stood in for the lost replicas. A returning copy that had those rows was overwritten within
10 s, or freed after 120 s. There were three causes: the command checked only the fragments that lost nodes own, no log remembered
that it had lost entries, and any later position counted as a superset.

## Knowing that a log has lost entries

| Option | Outcome |
| --- | --- |
| The log is empty, torn or behind a candidate's | Torn tails are normal after a power loss, and so is a candidate that is ahead, because it syncs in parallel with the home. Most blackouts would need `--force` |
| A flag in memory | The home pulls from the lagging candidate, restarts, and then looks intact |
| A logged flag, set by an empty disk, by damage before an intact record, or by a candidate that logged a later *synced* position of the home | Chosen |

An older disk that no survivor contradicts stays undetectable. Ruling it out would need `--force` after every blackout.

The flag also shows when a home and a candidate were both replaced, which lost rows with no command at all. That now needs
`accept-data-loss`. A candidate that is merely new must not trigger it, so a log has three states.

## Knowing that a copy has diverged

| Option | Outcome |
| --- | --- |
| Record each fork in the catalog | Misses the forks that nobody noticed, and those without a quorum |
| Keep every row that the successor lacks | Brings back all rows that were deleted or expired while a node was off |
| Each copy records the row ids that each incarnation assigned | Chosen. A live row outside the successor's lineage was never seen by it, so it was not deleted |

The first plan identified an incarnation by the checksum of its first entry. But two processes that start from the same log write
the same entry, so it now has a nonce. The same id keeps a fetch from filling a row id with the values of another history.

Diverged rows go to files first, and from there to a table. Blocking the copy until the table exists would deadlock when the
copy is the home's own. They are not merged into the original table, because a lost update or a repeated insert would then
give duplicates. The table is an ordinary one, so that an operator can delete the rows that have been handled.

## Ending the warning

A home that forks skips 1,024 incarnations. That puts its positions above those on the lost disks, and it also tells the catalog
what happened without another record: a home that is active below the fork has all its writes.

## Witnesses

A witness heard every 64 s of a home with two candidates, and now every 4 s. In `cutwise-experiments writes 1 32` without queries,
link bytes a write grew from 1,723 to 2,068 with that and the other changes here, which is 0.14% of one link.

The simulated operator found that an empty leaf skipped all its witnesses if its neighbour was replaced over 5 s after it: the wait
for routes counted from the start of the process. It also found a home that was replaced with its only remaining candidate while the
dropped one, its witness, was cut off. A shortened list in the catalog now shows that the home has run.

## A forked catalog

In 16 of the first 6,000 seeds of the simulated operator, a cluster never recovered. In those that were traced, three voters
had become one with a stale log and one with an empty or old disk. The command let that bare majority vote before it checked anything, so
even a refused command forked the catalog, and the lost node returned with other changes under the same versions.

A bare majority with an empty disk now needs `--force`. After any recovery of a bare majority the catalog skips 2^20 versions and
256 table ids, so that a returning fork loses and its rows appear in no other table. A leader whose log ends before its flooded
snapshot adopts that first, which keeps the changes of five replaced voters.

## The simulated operator

With the new schedule on the release d0c88f3, 192 of 500 seeds fail. 151 omit an acknowledged or previously read write, or mix snapshots, without a foreign disk,
after each of the five kinds of outage. Two lose a write for good without such an answer, and 39 fail after a foreign disk.
