# Clocks and row expiry

**Invariant:** No promise depends on synchronized clocks, and expiry removes exactly the rows that are past their retention.

## K10: a jump of all clocks deleted current rows

Known from the design in [expiry-clock.md](../design/expiry-clock.md). One wrong time server moves every clock that a node can read.

**Cause.** Expiry compared wall clocks only with each other.

**Fix, partial.** Expiry is also limited by a steady clock. It follows the node's wall clock, but after a step of over 5 minutes it advances with
the boot-time clock. Rows therefore keep expiring on time, where a pause would fill the disks. The time is saved hourly, and removing its file confirms a jump.

**Why the rest cannot be fixed.** No trusted clock runs while a node is off, so a jump during a restart looks like an outage of that length.
Accepting none would delay expiry after every outage until an operator acts. Up to 7 days are accepted until the clock is first seen to be set, within a process's first hour, so rows can expire that
much early. Clocks that are wrong from the first start, or when the file is lost, leave no evidence either.

**Cost.** After an outage of over 7 days, expiry lags by its length until the file is removed.

**Tests.** `jump_of_all_clocks_deletes_no_current_row_until_an_operator_confirms_it`, and for the rest
a test that was expected to fail (since fixed: [A rolling restart after a clock jump expired current rows](expiry.md#a-rolling-restart-after-a-clock-jump-expired-current-rows)).

### Second attempt: ask the nodes that kept running

The independent tester of the first fix, a model, noted that a first start took the latest clock of the neighbours, so one fast neighbour disabled the protection for good.

**Fix.** A steady clock starts from its own wall clock. Expiry is also limited by the lower median of the steady clocks of the neighbours and the voters, and a wall
clock that agrees with that median was accepted in either direction, [which was wrong](expiry.md#a-restarted-peer-confirmed-a-clock-jump-for-a-node-that-had-measured-it). The file records a pending jump, which a blackout therefore does not confirm. The minimum was
rejected: one voter that boots with its last saved time and is then corrected looks like a witness of a jump, and would delay expiry on all nodes.

**What remains.** Most of those nodes and the home are off during the jump. A blackout of a minute with a jump of two days then leaves the same disks, clocks and
messages as a blackout of two days, after which rows must expire without an operator. A minority that kept running equals nodes whose clocks were corrected.

**Cost.** One new request, sent each minute to the neighbours and the voters if a table has a retention. A single node's outage of over 7 days no longer needs an operator.

**Tests.** `jump_of_all_clocks_while_the_home_is_off_deletes_no_current_row`, `blackout_does_not_confirm_an_earlier_jump_of_all_clocks`,
`clock_that_is_fast_at_a_first_start_does_not_hide_a_later_jump`, `rows_expire_on_time_after_a_long_outage_of_their_home`.

## K20: leases outlast their time if a guest's clock stops

Known from the design in [monotonic-reads.md](../design/monotonic-reads.md). Narrowed, and not reproduced on a cluster: all nodes of a simulated cluster share one clock.

**Cause.** A read lease, a fence and the age of an unconfirmed entry are measured with `CLOCK_BOOTTIME`.

**Fix.** Those three, and the detection of a pause, also count the wall clock, which a hypervisor or its guest agent sets at a resumption. The waits for
another node's lease do not, so a step of the wall clock costs at most a renewal, a repeated attempt or a wait of 2 s.
Tests: `only_the_upper_bound_counts_a_step_of_the_wall_clock`, and `known_bug_no_time_passes_while_all_clocks_are_stopped`, expected to fail.

**Why no fix of the rest keeps the other promises.** A node whose clocks all stopped during a pause has the same state as one that was not paused, so only
a message can tell it. A read would be safe without clocks if it confirmed, after its pins, that no other node had continued without it.
For a replica, that is a quorum read in every query. For fences, it is a second round to every scanned node. For a home, it is a round trip to all
candidates whenever a write is in flight. The first ends failover on a side without voters, and the second adds a round trip across the grid to every query. The
alternative, that nobody continues without an absent node, lets one crash block its neighbours' writes for good. None was built.

## A backlog of expired rows above the memory limit never expired

- **Found by:** The fourth independent tester of the core, a model.
- **Symptom:** With a limit of 128 MiB, 8 million expired rows remained, and each round logged `out of query memory`.
- **Cause:** One transaction deleted all expired rows, and needs 16 bytes for each.
- **Fix:** A round deletes batches of at most 1/256 of the limit in rows, all under one confirmed time, until a batch is short.
- **Cost:** One commit for each batch. A query can see a round that is partly done.
- **Test:** `rows_expire_although_their_ids_exceed_the_memory_limit` failed before the fix.

## A clock jump within an hour of a restart deletes current rows

Found by the independent tester of the K10 fix, a model.

- **Showed:** a node was restarted, and all clocks jumped 2 days ahead 10 s later. It deleted rows with a retention of 1 day.
- **Cause:** the allowance for an outage of 7 days stayed for an hour, even after the clock had been read as right.
- **Fix:** `SteadyClock::read_time` drops the allowance at the first accepted reading that is not behind.
- **Test:** `small_jump_of_all_clocks_soon_after_a_restart_deletes_no_current_row`.
- **Cost:** a machine that boots with its last saved time, and is corrected later, expires rows late until its file `expiry-time` is removed.

## A restarted peer confirmed a clock jump for a node that had measured it

- **Found by:** the independent tester of the second K10 fix, a model. That fix introduced it.
- **Symptom:** One node of a triangle was off during a jump. When another stopped later, the third deleted its current rows.
- **Cause:** A node accepted any wall clock that agreed with the median of the replying peers, although a restarted or replaced peer only repeats its own wall clock.
- **Fix:** Only an operator confirms a measured jump. Peers advance a steady clock only after a restart, or if its wall clock is behind at a first start, and then need a
  majority of all clock peers. They still limit expiry.
- **Cost:** Each node's file must be removed to confirm a jump, as before that fix.
- **Test:** `restarted_or_replaced_peers_do_not_confirm_a_jump_that_a_node_has_measured`. It was not run without the fix; the tester's script showed the bug.

## A rolling restart after a clock jump expired current rows

- **Found by:** The independent tester of the fixes, a model.
- **Symptom:** All clocks jumped by 2 days, and each node restarted before its next expiry round. All rows were deleted in 4 of 6 runs.
- **Cause:** A restarted node accepted a step of up to 7 days as its outage. Three earlier fixes each excluded one way to mistake a jump for that.
- **Fix:** The allowance is gone. Beyond steps of 5 minutes, a steady clock advances only by time that a boot-time clock has measured, on the
  node or its peers, or that an operator has confirmed. A clock that began without a file raises no other before it was compared with them.
  This also ends the known issue of a jump during a blackout.
- **Rejected:** Reading the clock at shutdown and each second, as the tester suggested. A kill within that second would be the fifth variant.
- **Cost:** A blackout of over 4 to 5 minutes delays expiry by its duration until an operator removes `expiry-time`, and such delays add up.
  The file is written each minute instead of each hour. Link protocol 16.
- **Tests:** `restarts_of_all_nodes_confirm_no_jump_until_an_operator_does` failed before the fix.
  `outages_in_turn_and_a_short_blackout_do_not_delay_expiry` guards the ordinary case.

## Setting one retention option reverted a concurrent change of the other

Found on 7d8482e by the independent operations tester, a model.

- **Symptom:** One session set `retention_column` in a transaction, while another committed `retention = '10 years'`. Both succeeded, the period
  was 30 days again, and a row of age 1 year expired.
- **Cause:** The binder copies the omitted option from the bound definition, and the commit overwrote both without comparing.
- **Fix:** That of [writes-5](schema-changes.md#writes-5-commit-applied-ddl-to-whatever-had-the-name-by-then): the commit expects the whole bound definition, and fails with `40001` otherwise.
- **Test:** `setting_one_option_does_not_revert_a_concurrent_change_of_the_other`.
- **Cost:** Such a transaction gets `40001`, and must be retried.

## Setting `retention_column` after an upgrade activated a paused retention without a unit

Found on 7d8482e by the independent operations tester, a model.

- **Symptom:** A table of faf4dea had `retention = 90`. After the upgrade and `SET (retention_column = 'seen_at')`, rows of age 1 hour expired.
- **Cause:** The binder copied the stored period, and the engine confirmed it as if the statement had given it.
- **Fix:** Only a statement that names `retention` confirms it. A short retention of the initial schema is recognized by its period alone, so
  that a change of its column does not pause it.
- **Test:** `setting_only_the_column_neither_activates_nor_pauses_a_short_retention`.
- **Cost:** None in availability. Its time was not measured.

## writes-16: updates of one expired row stopped the expiry of its fragment

Found by the independent writes tester, a model (`writes_update_blocks_expiry.py`). Each pass ended with a serialization failure.

**Cause.** The deletion waited for the voters between its read and its commit, and was not retried after a conflict.

**Fix.** After a conflict it runs again under the table's deletion lock, as a client's statement does. It keeps its cutoff time, for which the
voters have already confirmed the retention, so it never holds the lock while it waits for them.

**Test.** `updates_of_an_expired_row_do_not_postpone_expiry`.

**Cost.** After a conflict, clients' deletions and updates of that table wait for the expiry.

## writes-17: a rename stopped the expiry of an initial table

Found by the independent writes tester, a model (`writes_rename_stops_expiry.py`).

**Cause.** A retention under an hour is trusted if `schema.sql` has it. That table was looked up by name.

**Fix.** It is looked up by id.

**Test.** `renamed_initial_table_with_a_short_retention_expires`.

**Cost.** None in availability. Its time was not measured.

## A retried TRUNCATE cannot deadlock with expiry

A model suspected this from reading the code. A deadlock needs a session that holds a table's deletion lock and waits for its expiry lock, because expiry only tries the latter and then waits for the former.

| Who waits for the expiry lock | Why it has no deletion lock |
| --- | --- |
| A deletion of all rows in a longer transaction | Only a statement that is a whole transaction is retried, and only a retry takes that lock |
| A home's part of a write to several homes | Its session releases its retry locks before it computes the rows |

- **Test:** `retried_deletions_of_all_rows_do_not_deadlock_with_expiry`. No code changed.
