# Compatibility with earlier releases, and the manual's commands

All runs used real processes on one 32-core machine with a load of about 65. The new binary was a release build of `41ad7b9b` in a fresh clone. Its `dev` build gave the same results, and so did a release build of `7482d33e`, apart from the manual's commands, which were not repeated.

## Data directories and backups

```sh
scripts/check_compatibility.py target/release/cutwise OLD_BINARY...
```

Each old binary fills a ring of four nodes. There are seeded rows, bulk loads, rows that are only in logs, updates and deletions, an added column, a dropped table, refused catalog changes, a view, a role, a pinned table,
a factor model, and a column of each type. It answers queries of every row and of some aggregates, and backs up each fragment. Two nodes are then killed, and two stop normally.
The new binary must give the same rows, compared as text:

1. at its first start on those directories, as `operator` and as the old role, and it must enforce the stored primary keys;
2. from the replicas, after a node is killed;
3. after new writes and a restart;
4. in a new cluster, from the old backups.

| Release | Rows compared in each step | Further content | Result |
| --- | --: | --- | --- |
| `faf4dea`, `d0c88f3` | 194,834 | | Equal |
| `7d8482e`, `c8142634`, `5bf324ca`, `c9a78dde` | 194,934 | UUIDs; a dropped and a renamed column | Equal |
| `58012e47` | 199,311 | Also a replicated table, writes to several homes, a restore point and a backup of the grid | Equal |

A restore omits the restore point, and the backups of fragments cover only the tables that all releases have.

The first version of the check had no refused catalog change, and passed with a binary on which [no voter of the two oldest releases started](../bugs/backups-and-upgrades.md#the-voter-files-of-formats-1-and-2-did-not-open-after-a-refused-change)
after one. That bug was found by reading. The check still has no directory with a changed topology, a sealed node or diverged rows.

## A running cluster

```sh
CUTWISE_BINARY=target/release/cutwise CUTWISE_OLD_BINARY=OLD_BINARY pytest tests/operations -k upgrade
```

Eight nodes of `c8142634` were upgraded under writes and queries, in groups of three, four and one, 40 s apart. No acknowledged write was lost, the old nodes logged the documented message, and `cutwise status` succeeded afterwards.
The test passed in all five undisturbed runs, each with another binary. A sixth run is void, because a concurrent one deleted its directory. The upgrade by the Debian package and systemd was not run.

## The manual

| Check | Result |
| --- | --- |
| The README's demo command, in the fresh clone | Three exact answers |
| Every step of the tutorial (`scripts/check-tutorial`), with that binary | Prints what the page shows |
| Every SQL example of `docs/`, on five nodes of `58012e47` | Two failed as written, and were corrected: a rebuild needs a connection to the table's home, and a restore point was created twice |
| The settings, metrics, system tables and options of that binary, against the manual | `cutwise.connection_limits` was missing from one list. `cutwise.force_streaming` had lost its `cfg(feature = "testing")` to a setting that was inserted above it, so any role could set it; fixed |
