# K5 and K6: A forced recovery discards deletions and catalog changes (open)

- **Found by:** Earlier reviews by models; both were documented exceptions.
- **Symptom:** After `--force`, a returning disk brings back its rows, but not its deletions or its catalog changes.
- **Cause:** Every copy of those changes was absent or erased, so the cluster continued from an earlier state, and may have changed
  the same rows and names since.
- **Why it is open:** Nothing can restore them while that disk is absent. At its return, applying them would delete rows or replace
  tables that later transactions have read. Listing them for the operator, as is done for diverged rows, is possible and was not attempted.
- **Test:** `known_bug_forced_recovery_discards_a_view_that_only_a_lost_voter_knows`, expected to fail.
- **Later:** [Lost deletions are now kept and reported](bug-K5-lost-deletions.md), and so are [lost tables](bug-K6-lost-catalog-changes.md).
- **Cost:** See those two files.
