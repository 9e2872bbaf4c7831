# The engine's structure, and what the redesign deleted

## The problem

At 58012e47, `engine` had 18,429 lines, with 57 files in one directory. Cluster control lay between them, although it needs no session.
`Session` had 30 fields. Fifteen described one statement, one attempt or one binding, and were set and reset by hand.
One of them, `is_binding_outdated`, was a flag that the code set beside an error, so nothing tied it to the error that was finally returned.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| What cluster control needs of a node | A `Member` in the new crate `cluster`: mesh, catalog, store and clock. `engine`'s `Node` dereferences to it | A field `node.member`, which lengthens every use of the three components. A trait, which would have one implementation |
| `ALTER CLUSTER`, which reported through the session | A `ClusterChange` value that the attempt owns. It outlives a cancelled future, so the error is still 40003 | Returning the notices, which loses them after an error |
| Retention | Its two clocks moved to `cluster`. The deletion stays in `engine`, because it is a `DELETE` in a session | |
| The state of a statement | Three values, each replaced as a whole: `StatementContext`, its `Attempt`, and `Binding`, which has the binder's `Dependencies` | One context for each binding. The text and the start time outlive a binding, and the excluded homes must reach the next one |
| Restarts and replanning | `Error::retry_cause`. It replaces the flag and three comparisons of message text | Further internal SQLSTATEs, which must be converted back before a client sees them |
| Checking a binding | `binding/validation.rs` in `engine`, on the two predicates of `job/binding.rs` | One `validate` method. A read of this node's fragment must not restart when a node joins, and a mesh query must |

`engine` then had 15,478 lines, four files beside its directories, and a `Session` of 17 fields. The move and the contexts together added 343 lines: imports, module lists and the new types.
A commit still checks its written tables by a weaker rule, which allows an added column.

**A wrong guess.** `Error` seemed to be only a message, so that a new field would cost a protocol version. It was also in the voters' files.
An earlier field had already made [some old files unreadable](../bugs/backups-and-upgrades.md#the-voter-files-of-formats-1-and-2-did-not-open-after-a-refused-change).

## Invariants in release builds

The workspace has no `debug_assert`, so the simulation and a release check the same conditions. The number of pins of a job and the number of senders of a reduction were already checked.
Three conditions that only comments stated are now checked too:

| Condition | After a violation |
| --- | --- |
| A home appends a write only while it is active | A panic, before the entry exists. In a background task it stops the node |
| No entry follows an unconfirmed configuration | The same |
| Two unconsumed messages of a rank with one channel and sequence number are equal | The job fails with XX000 |

None fired in 1,820 simulation seeds from 729100364: 1,500 with their own schedules, and 40 for each of eight named ones.
The equality of holder lists across nodes is not checked at run time, because that needs messages.

## Lines and planner constants

**The code grew by 42%.** The redesign deleted little, and mostly added mechanisms beside the old ones.
These are the lines of `crates/*/src` from c8142634 to b630395c, with comments and unit tests, by `git diff -M --shortstat`:

| | Before | Deleted | Added | After |
| --- | --: | --: | --: | --: |
| All crates | 146,530 | 11,764 | 73,660 | 208,426 |
| `planner` | 11,986 | 1,193 | 5,548 | 16,341 |
| Numeric `const` items of `planner`, by name | 69 | 6 | 83 | 146 |

A changed line counts as deleted and added. `operators` grew most, from 12,094 lines to 26,102.
Four of the deleted constants were only renamed. The other two, `MAX_SHUFFLE_RECEIVER_COUNT` and `PERIOD_COUNT`, went when [shuffles](shuffle.md) got balanced trees and replaced the duplex join.

The design expected to delete the following:

| Code | Outcome |
| --- | --- |
| The recorders `StageProfile`, `Traffic` and the coordinator's list of steps | Replaced by [traces](traces.md) |
| The acknowledgements of broadcasts and keyed exchanges | Deleted. `FlowControl` is the one mechanism |
| `is_connected`, `find_ranks_beside`, `deliver_report` | Deleted |
| `SizeLog`, `SizingProgram`, `SECOND_RUN_CHANNEL` | In use. They needed a job that runs several programs, and [resumption](resumption.md) starts a new job instead |
| `received_rows.rs`, `spilled_output.rs`, the end flags of chunks | In use. Exchanges did not move to one chunked output |
| `catalog/transfer.rs`, the probes of routed writes | In use. Only a job's messages are [reliable](reliable-channels.md) |

A search for names that no code uses found one public method and five dependency declarations, which are deleted. The other public items without a caller in the product serve tests.
