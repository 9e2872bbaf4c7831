# K10: a jump of all clocks deleted current rows

Known from the design in [expiry-clock.md](expiry-clock.md). One wrong time server moves every clock that a node can read.

**Cause.** Expiry compared wall clocks only with each other.

**Fix, partial.** Expiry is also limited by a steady clock. It follows the node's wall clock, but after a step of over 5 minutes it advances with
the boot-time clock. Rows therefore keep expiring on time, where a pause would fill the disks. The time is saved hourly, and removing its file confirms a jump.

**Why the rest cannot be fixed.** No trusted clock runs while a node is off, so a jump during a restart looks like an outage of that length.
Accepting none would delay expiry after every outage until an operator acts. Up to 7 days are accepted until the clock is first seen to be set, within a process's first hour, so rows can expire that
much early. Clocks that are wrong from the first start, or when the file is lost, leave no evidence either.

**Cost.** After an outage of over 7 days, expiry lags by its length until the file is removed.

**Tests.** `jump_of_all_clocks_deletes_no_current_row_until_an_operator_confirms_it`, and for the rest
`known_bug_small_jump_of_all_clocks_during_a_blackout_expires_rows_early`.
