# Another node's directory hides the loss of a replica's disk

Found on 7d8482e by the independent operations tester, a model.

- **Kind:** wrong answer. **Takes:** several faults and a mistake. **Promise:** D10 (docs/guarantees.md, "Empty or corrupted": the other candidate has heard of the fragment).
- **Trigger:** s001 and s000 have a write that s002 lacks. Both lose their disks. s001 starts empty, and s000 on a copy of the directory of s005, which has a witness log for s000 and no log for s001.
- **Expected:** `57P03` and `may have lost acknowledged writes`, as when s000 starts empty. **Actual:** s001 continues, and the answer lacks the row. 2 of 2 runs; the control passes.
- **Cause:** `load_copies` (crates/storage/src/store.rs) takes any `fragment-<own index>.log` as proof that the disk is not new. An absent replica log is then
  `Unused` instead of `Damaged`, which `check_damaged_candidates` (home/loss.rs) ignores. A directory records neither its node nor the logs that it should have.
- **Same mistake (from reading):** a deleted `fragment-N.log`; and an empty disk that restarts before it has received the catalog, so that it has its own log but not those of later replicas.
  `recover` is not affected, because `list_unverified_nodes` requires `Intact`.
- **Fix:** A directory records its node (see bug-procedures-1), so s000 refuses to start. The script passes.
- **Limits:** A directory of an earlier release has no name until its first start. An absent replica log still counts as `Unused`, because such a log is
  written only with its first entry; the witness of bug-K2 has to detect that loss. Both variants [were later reproduced and fixed](bug-absent-replica-log-hides-loss.md).
- **Test:** `used_directory_of_another_node_is_refused`.
- **Cost:** A node refuses another node's directory.
