# Retained snapshots

## Problem

A pin lasted one job. A report of several statements saw writes between them, `REPEATABLE READ` was refused with `0A000`, and only a backup could undo a `DELETE`.

## Options

| Question | Option | Decision |
| --- | --- | --- |
| What names a snapshot | The position of each home | About 15 kB for 640 homes, in the catalog and in each job |
| | **A random id, which the job that pins gives to each host** | Kept: 8 bytes. Each attempt has its own id, so no home is pinned twice under one, and any copy that has the id has the pinned rows. A read needs no fence, quorum or second copy |
| What a copy keeps | The segments that it pinned | The first compaction would double the disk use of a table that only grows |
| | **Live row ids, with whichever segments have their values** | Kept. A version moves to the output of a compaction, as a restored copy adopts fetched parts. The same code fetches a version after a lost disk |
| A full disk | Drop the oldest restore point | Needs a catalog quorum while a write waits, and one full disk would remove it from all nodes |
| | **The copy discards values and keeps the ids** | Kept. The other copies answer, and the copy fetches the values again when it has room |
| DDL | Keep the catalog of that time | A revoked privilege and a dropped table would stay readable |
| | **Rows only, under the current definitions** | Kept. Where that would change the meaning of a row, the statement fails with `72000`. So `DROP TABLE` needs a backup |
| `VACUUM FULL` | Erase the rows from restore points too | A restore point would silently change its answers |
| | **Refuse with `2BP01`, and name the restore points** | Kept. A transaction's snapshot loses the rows instead and refuses, since no operator can find and end it in time |

The options in ordinary type were rejected on paper, and not built.

## Measurements

24 processes of the optimized debug build on one overloaded machine, links of 2 Mbit/s and 5 ms, 8.35 million readings. Medians of nine runs.

| Statement | Time |
| --- | --- |
| An aggregate of all readings outside a transaction | 0.073 s |
| The same as the first statement of a `REPEATABLE READ` transaction | 0.139 s |
| As its second statement, or at a restore point | 0.077 s, 0.072 s |
| `pg_create_restore_point`, which writes 26,651 bytes on all disks together | 0.33 s |
| `TABLE cutwise.restore_points` | 0.067 s |
| `pg_drop_restore_point` | 0.18 s |

In one run of the manual's procedure through `psql`, a grid-wide `DELETE` of 2,694,912 readings took 1.5 s, copying them from the restore point 9.3 s, and inserting them 1.1 s. The sums of the table
were then those of the restore point and one later row. After that scattered deletion, the restore point took 100 MB on all disks together.

On the 640 full-size nodes, in one run of `run.py --scenario back_office --only restore_points` beside the usual inserts, all results were exact:

| Statement | Time |
| --- | --- |
| An aggregate of a day: outside a transaction, as its first statement, as its second | 0.27 s, 0.45 s, 0.19 s |
| `pg_create_restore_point`, which writes 47 MB on all disks together | 1.14 s |
| Listing it | 0.20 s |
| Undoing a `DELETE` of 10,606,401 rows | 6.43 s |

The first statement pays for a job of its own, which pins every table. It cannot pin for the transaction itself, because its plan may leave out homes and tables that a later statement reads.

## What failed

| First version | Found by | Change |
| --- | --- | --- |
| A statement that started again after concurrent DDL reset its transaction, and so read the current rows | Review | The retry keeps the snapshot |
| A node behind a partition answered `42704` for a restore point that it had not heard of | Seed 11 of `simulate --schedule snapshots` | `57P03`, unless its catalog is confirmed |
| The manual's second block also dropped the copy. Sent as one query, it was a transaction with DDL and writes to other nodes, which is refused | The test that runs the manual's blocks | A separate `DROP TABLE` |

150 seeds of that schedule pass with 900 faults and 18,420 checked answers.

## Open

A copy keeps a transaction's version for up to 90 s after the transaction, since a release would be one more message to each host. Many short transactions beside deletions therefore hold old segments that long.
On the 24 nodes, 1,761 transactions in 40 s beside as many inserts raised the largest node's memory from 17 to 63 MiB, about 27 kB each. Nothing limits their number but their rate.
