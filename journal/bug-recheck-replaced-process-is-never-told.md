# A replaced process that reaches its neighbours keeps answering with old rows

Found by the independent tester of the fix for resumed processes, a model. Open: no fix was attempted, and it has no test.

- **Promise:** T1; docs/recovery.md, "Replace a node": its neighbours refuse it, and it answers from old rows only "while it reaches no neighbour".
- **Severity:** wrong answer without end (seen 10 and 20 s after it resumed), only for clients of the old address. It takes a hung machine that is not switched off. A variant of the fixed core_replaced_process_resumes.
- **Trigger:** the replaced node has a higher index than all its neighbours, so it dials none, and the replacement has another address. The neighbours
  restart (an upgrade) once the replacement has run 3.5 times as long as the old process had. The old process resumes. The replacement runs throughout. 2 of 2 runs; the control passes.
- **Cause (from reading):** `estimate_start` (crates/transport/src/process_registry.rs) widens both starts by uptime/8, so the intervals overlap, and `answer_probe`
  (topology_probe.rs) replies NO_UPDATE. The lineage check (storage/src/home/replicator.rs:124) needs a link, which nobody dials. The same should hold at any ages if the neighbours restart while the replacement is off (not run).
- **Suggested fix:** also reply REPLY_REPLACED if the link to that node is up now with another process id and the caller's start is earlier by the estimates without margins.
  Or let a probe carry the home's incarnation, for a candidate to compare with its copy.
