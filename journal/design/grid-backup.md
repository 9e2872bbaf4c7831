# Backup of the grid

## Problem

`cutwise backup` saved one fragment, so a grid took one command for each table and home, each at another instant, without the schema or the roles, and always in full.

## Options

| Option | Decision |
| --- | --- |
| Copy segment files | Compaction rewrites them and each copy has its own, so little would be reused. It would also need a new protocol, and tie a backup to the storage format |
| The difference between two restore points | The earlier one must survive until the next backup. That holds disk space and blocks `VACUUM FULL`, and its loss means a full backup |
| Digests of the content only, without row ids | Erasing one meter changes every range of its home, which would be fetched again |
| **A digest for each 262,144 row ids, and the ids with the rows** | Kept. New rows are the tail of a range, and a deletion needs only the ids that remain. A range is finished when its stored rows have the home's digest, so ids and earlier backups are only hints |

The ids have a price: 200,000 readings take 3.0 MB on a link instead of 1.84 MB. Only that was measured; the other options were rejected on paper.

The commands are SQL clients. They inherit the priorities, the replica reads, the resumption and the privileges of queries, and a restore those of writes.

## Measurements

24 processes of the optimized debug build on one machine with a load average above 100, links of 2 Mbit/s and 5 ms, 8.35 million rows. The connected node has four links. One run each.

| Command | Time | Bytes on the connected node's links | Their time at the nominal rate |
| --- | --- | --- | --- |
| The first backup, of 100 MB on disk | 70 s, with 20 s of CPU time in the command | 30 MB | 30 s |
| A backup without changes | 2.0 s | 0.06 MB | |
| A restore of 8.2 million readings | 112 s | 33 MB | 33 s |

The `restore_points` scenario of [tools/history](../../tools/history/README.md) took four backups under writes and seven faults. Each restore equalled its restore point row for row.

On the 24 nodes, a backup of 854,824 rows took 17 s beside five `kill -9`, and two restores 11 s beside three each. Each time one hit the connected node. The count and the sum of the row hashes of each home were right afterwards.

## What failed

`cutwise_row_hash` first returned NULL for a row with a NULL, as other functions do, so such rows were missing from the digests. The command's own digest of the fetched rows differed, and it refused the backup.

## Open

The first backup of 9.6 billion rows needs about a day on four such links. Backups from several nodes into one directory would divide that.
