# The old process of a replaced node resumes as the home

Found on 7d8482e by the independent core tester, a model.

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
- **Fix:** A handshake or probe carries a process id and an uptime. A neighbour bounds each start on its own clock, and refuses a process
  that certainly started before one that it has accepted. The refused process closes its links and refuses all tables. A neighbour that has
  restarted knows no earlier process, so a home also stops if a candidate's lineage continues its own incarnation. After a pause, a
  statement waits up to 2 s for the links, which is when the process is told.
- **Rejected:** Refusing a session with a lower incarnation: a returned disk of an abandoned history may have a higher one, and the old
  process would still vote and confirm its neighbours' writes. Ordering processes by their first handshake: a restarted neighbour would
  refuse the replacement. Ending the old process: a supervisor would restart it as the latest one.
- **Cost and limits:** One more round trip in each handshake, and link protocol 14. An old process that reaches no neighbour still answers from its own rows. If its
  neighbours have restarted while the replacement was off, it does so for the few round trips until a candidate reports its log.
- **Tests:** `resumed_process_of_a_replaced_node_serves_nothing`, `resumed_process_serves_nothing_although_no_neighbour_remembers_its_successor`,
  `first_statement_of_a_resumed_node_uses_the_current_definition`, and those of process_registry.rs. The script passes.
