# K10: a jump of all clocks deleted current rows

Known from the design in [expiry-clock.md](../design/expiry-clock.md). One wrong time server moves every clock that a node can read.

**Cause.** Expiry compared wall clocks only with each other.

**Fix, partial.** Expiry is also limited by a steady clock. It follows the node's wall clock, but after a step of over 5 minutes it advances with
the boot-time clock. Rows therefore keep expiring on time, where a pause would fill the disks. The time is saved hourly, and removing its file confirms a jump.

**Why the rest cannot be fixed.** No trusted clock runs while a node is off, so a jump during a restart looks like an outage of that length.
Accepting none would delay expiry after every outage until an operator acts. Up to 7 days are accepted until the clock is first seen to be set, within a process's first hour, so rows can expire that
much early. Clocks that are wrong from the first start, or when the file is lost, leave no evidence either.

**Cost.** After an outage of over 7 days, expiry lags by its length until the file is removed.

**Tests.** `jump_of_all_clocks_deletes_no_current_row_until_an_operator_confirms_it`, and for the rest
a test that was expected to fail (since fixed: bug-rolling-restart-confirms-clock-jump.md).

## Second attempt: ask the nodes that kept running

The independent tester of the first fix, a model, noted that a first start took the latest clock of the neighbours, so one fast neighbour disabled the protection for good.

**Fix.** A steady clock starts from its own wall clock. Expiry is also limited by the lower median of the steady clocks of the neighbours and the voters, and a wall
clock that agrees with that median was accepted in either direction, [which was wrong](bug-recovery-peer-confirms-clock-jump.md). The file records a pending jump, which a blackout therefore does not confirm. The minimum was
rejected: one voter that boots with its last saved time and is then corrected looks like a witness of a jump, and would delay expiry on all nodes.

**What remains.** Most of those nodes and the home are off during the jump. A blackout of a minute with a jump of two days then leaves the same disks, clocks and
messages as a blackout of two days, after which rows must expire without an operator. A minority that kept running equals nodes whose clocks were corrected.

**Cost.** One new request, sent each minute to the neighbours and the voters if a table has a retention. A single node's outage of over 7 days no longer needs an operator.

**Tests.** `jump_of_all_clocks_while_the_home_is_off_deletes_no_current_row`, `blackout_does_not_confirm_an_earlier_jump_of_all_clocks`,
`clock_that_is_fast_at_a_first_start_does_not_hide_a_later_jump`, `rows_expire_on_time_after_a_long_outage_of_their_home`.
