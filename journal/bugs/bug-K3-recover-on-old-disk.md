# K3: an unforced recovery trusted a replica on an older disk

Known from the design, and reproduced by the independent history tester, a model (`history_k03_recover_on_old_disk.py`). After a
blackout, `cutwise recover` sealed a lost leaf at the older copy of its only replica, without `--force` or a warning.

**Cause.** The witness lagged by up to 4 s, and the command did not require any second opinion on a restarted replica.

**Fix, partial.** A witness now [records each such write](bug-K2-two-old-disks.md) before its acknowledgement. A sole replica that has not
reconciled since its start counts only if all surviving witnesses reply and one has heard of the fragment. Otherwise the command needs `--force`.

**Why the rest remains.** A home and its replica are cut off and acknowledge a write. All nodes lose power, the home is lost, and the replica returns
on a copy from before the write. The surviving disks equal those of a blackout at the moment of that copy, in which nothing is lost. So the command
either needs `--force` after every blackout, or accepts both. The first was rejected: the dead node and each neighbour that
it replicated would warn after every ordinary recovery, and a routine `--force` would also override the losses that are known.

**Tests.** `old_disk_of_the_only_replica_of_a_lost_leaf_needs_force`, and for the rest
`known_bug_old_replica_hides_a_write_of_a_cut_off_pair_from_an_unforced_recovery`.

**Cost.** `recover` needs `--force` where no witness can confirm a restarted sole replica. See K2 for the cost of the witness.
