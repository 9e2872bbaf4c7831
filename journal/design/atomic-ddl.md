# One commit point for DDL and rows

## Problem

DDL committed in the catalog's Raft log, and rows afterwards in their home's log. A failure in between kept a `DROP` and lost the
rows that had been moved. DDL also excluded no writer, and did not wait for nodes behind a partition.
The options were compared by argument, and only the chosen ones were built. Their latency was not measured.

## The commit point

| Option | Outcome |
| --- | --- |
| Validate the rows, propose, then append under the write lock | A crash still separates the two. |
| Refuse DDL beside rows for existing tables | Breaks migration tools, which update a version table. |
| A prepared entry in the fragment log | Changes that format, and every pin and replica must understand it. |
| Prepare in the catalog, and let the home's log decide | Chosen. |

A prepared transaction reserves its table ids, and the catalog refuses any change after which it could not commit. Rows for new
tables go to the reserved ids, so the catalog can still abort them. With rows for an existing table, the same log entry adds a marker
row to an unnamed table. The home, or a replica that has the marker, then finishes the transaction after any crash.

A replica without the marker cannot abort, because an entry that is only on the home's disk is confirmed when the home returns. That
case waits for the home, or for the declaration of its loss.

## Names beside a partition

| Option | Outcome |
| --- | --- |
| A catalog lease for every statement | A cut-off part would take no writes. |
| Publish, then wait for all nodes | A refusal would come after the change. |
| Check reachability, lock, confirm, drain, validate, publish | Chosen. A partition that already exists causes no lock. |

A node that confirms a lock and is then cut off cannot tell a commit from an abort. Either definition may be wrong, so it refuses
statements on those names until it reconnects. No protocol avoids that window, because the last message can always be lost.

This replaces the second key check of control-room.md, and narrows the choice for dropped tables in stale-catalogs.md.

## A definition that changes before a local read

The first version failed such a statement with `40001`. The simulation reported that for 34 of 750 seeds, and for 7 once the check
ignored added nodes. In a block, nothing retried the statement. It has had no effect at that point, so it is now bound again. The key
check that follows an update's deletions reads only key columns, and compares no definition.

## The model test

`ddl_histories` keeps the set of states that some serial order of each round's requests can reach, and filters it by reading every
column. A statement in a block resolves its names at once, and takes effect at the commit. An error needs a concurrent commit or a
model that rejects the request, so refusing everything does not pass.

## The tests without their checks

A scratch build disabled one check at a time, and ran `atomic_ddl`, `concurrent_ddl` and the model test.

| Disabled | Bugs whose directed test failed | Model test |
| --- | --- | --- |
| Replay of a transaction's DDL on the current catalog | writes-1, 2 and 11, K17 | Failed |
| Fingerprints of the expected relations | writes-5 | Failed |
| Definitions of the written tables at commit | A write to a dropped column | Failed |
| One commit point: the DDL commits first | K50 | Failed |
| Validation under the lock | writes-4, K17, partitions-1 and 2 | Failed |
| Confirmation by a name's users | partitions-1 and 2, K21 | Passed; it has no partitions |
| Waiting for locked names | K21, rows visible before their column | Passed |
| Check of the binding after a local pin | history-2 | Passed |
| Widening of a bulk load | writes-3 | Passed, also with four more seeds whose load ran undisturbed |
| A barrier's wait for unconfirmed writes | None | Passed |

The test of writes-10 failed under none of these, nor when the DDL committed first and the rows found their table by name.
