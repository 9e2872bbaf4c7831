# An unforced removal discards the only replica of acknowledged writes

Found on 7d8482e by the independent operations tester, a model.

- **Kind:** lost data, and a wrong answer without a warning. **Takes:** a replica that has just stopped, and later the loss of one disk. **Promises:** R14, D2, B2, D10.
- **Trigger:** s001 has the candidates s000 and s002. Stop s002 (SIGSTOP; a power loss looks the same to s001). Insert 99 rows on s001, which s000
  confirms. Remove s000 with `topology apply`, without `--force`, before s001 has detected the stop. 15 s later, restart s002 on its intact disk and s001 on an empty one.
- **Expected:** a refusal of the removal, or all 100 rows, as without the removal.
- **Actual:** the removal succeeds. s001 becomes ready, and `count(*)` is 1. 2 of 2 runs; the control passes.
- **Cause:** `wait_for_full_replica` (crates/engine/src/membership/service.rs) reads cached state, `is_connected && missing_row_count == 0`, and ignores
  `lag_entry_count`. A lag check alone does not fix it: the leaving node confirms its neighbours' writes until `SetTopology` commits, and `prepare_removal`
  does not repeat `CheckReplicas`. Afterwards `list_required_candidates` (crates/storage/src/home/loss.rs) omits removed nodes, so the damaged home does not refuse.
- **Same mistake (from reading):** a remaining replica that lags over a slow link, or that lacks a bulk load which committed after the check. After a forced
  removal of a dead replica, a damaged home continues with no record in `possible_losses`.
- **Fix:** A home sends no entry to a candidate in `leaving_nodes`. After `BeginRemoval`, each home that loses a replica is checked again: a
  remaining candidate must have acknowledged the home's last entry, and have all rows. The first check requires the same.
- **Cost and limits:** One more request for each such home. During a removal, a home whose other candidate is down refuses writes. A forced removal records no possible loss.
- **Test:** `removal_leaves_each_acknowledged_write_on_a_remaining_replica`.
