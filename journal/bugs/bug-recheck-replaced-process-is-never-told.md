# A replaced process that reaches its neighbours keeps answering with old rows

Found by the independent tester of the fix for resumed processes, a model.

- **Promise:** T1; docs/recovery.md, "Replace a node": its neighbours refuse it, and it answers from old rows only "while it reaches no neighbour".
- **Severity:** wrong answer without end (seen 10 and 20 s after it resumed), only for clients of the old address. It takes a hung machine that is not switched off. A variant of the fixed core_replaced_process_resumes.
- **Trigger:** the replaced node has a higher index than all its neighbours, so it dials none, and the replacement has another address. The neighbours
  restart (an upgrade) once the replacement has run 3.5 times as long as the old process had. The old process resumes. The replacement runs throughout. 2 of 2 runs; the control passes.
- **Cause (from reading):** `estimate_start` (crates/transport/src/process_registry.rs) widens both starts by uptime/8, so the intervals overlap, and `answer_probe`
  (topology_probe.rs) replies NO_UPDATE. The lineage check (storage/src/home/replicator.rs:124) needs a link, which nobody dials. The same should hold at any ages if the neighbours restart while the replacement is off (not run).
- **Fix:** Handshakes and probes carry the number and checksum of the incarnation that the process writes. A neighbour refuses it if its
  copy of that log has a later incarnation, which survives any restart and needs no clock. The process ignores the refusal if it has begun another
  incarnation itself meanwhile. Unlike the replicator's check, this also holds if the old process has an unconfirmed last entry.
- **Rejected:** Ordering the starts without margins while another process has the link. It does nothing while the replacement is off.
- **Cost:** 16 bytes in a handshake or probe; link protocol 15.
- **What remains, and why:** An old process that reaches no copy of its log, and no neighbour that met its successor. Take two runs: in one it is
  only cut off, in the other it is also replaced. It receives the same bytes in both, and docs/guarantees.md promises in the first that queries of its own side succeed.
- **Tests:** `resumed_process_is_refused_although_its_start_is_close_to_that_of_its_successor`;
  `known_bug_cut_off_process_answers_after_its_replacement`, expected to fail.
