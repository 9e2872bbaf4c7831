# The old process of a replaced node resumes as the home

Found on 7d8482e by the independent core tester, a model. Open, and without a test.

- **Kind:** wrong answer and lost data. **Takes:** one pause, and the documented replacement. **Promises:** B1, B2, T1, T3, R2.
- **Trigger:** s000 of a ring of 4 hangs (SIGSTOP). It is replaced as in docs/recovery.md, "Replace a node", which does not
  require that the old machine stays off. The replacement acknowledges row 2. The old process resumes.
- **Expected:** the old process is refused, and answers have every acknowledged row.
- **Actual:** both processes take each other's links many times a second. s002 answers without row 2, in some runs while the replacement
  still runs. After a crash of the replacement, the old process acknowledges row 7. Once the replacement is back, the table lacks row 7.
  `meters_diverged_*` tables appear; their content was not checked.
- **Cause** (from reading): nothing fences an earlier process of a node. `open_session` in crates/storage/src/replica/handlers.rs accepts
  a session whose incarnation is below that of the copy, and `restore_manifest` in local/state.rs then replaces the newer copy as an
  "abandoned history". `pin_own_fragment` in home/reader.rs trusts `is_reconciled` for the life of the process, and
  `Replicator::open_session` ignores that the candidate reports a later incarnation.
- **Same mistake** (not run): a replaced node that was only cut off; a resumed memory snapshot of a VM; two processes of one voter.
  Queries at the old process itself stay stale unless a home needs a lease.
- **Script:** core_replaced_process_resumes.py. s000 dials all its links, so the second machine needs no address change.
  It showed the bug in 2 of 2 runs, and the control passed (1 run).
