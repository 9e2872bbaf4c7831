# A home on an old disk ignores the witness behind a lost candidate

- **Found by:** seeds 771000004 and 771000152 of `simulate --schedule old-disks`, with the earlier ping policy (early-pings.md).
- **Symptom:** a write is on the home and one candidate, and a witness has recorded it. The home restarts on an older disk, and `cutwise recover`
  declares that candidate lost. Without `--force` and without a warning, answers then lack the write.
- **Wrong guess:** that this is the known issue of a write that reached no third node. The checker excuses that case; here a running witness had the position.
- **Cause:** witnesses include neighbours of the candidates. The starting home derived them from the candidates that it reconciles with, which omit the
  lost ones. So it skipped the lost candidate's neighbours, the only witnesses that it reaches when its other candidate is cut off in a ring.
- **Fix:** it also polls the witnesses of the logged list and of the catalog's. It then refuses with `has lost acknowledged writes` until the candidate returns or the loss is accepted.
- **Remains:** the command itself succeeds, with a notice that a neighbour is not readable.
- **Test:** `home_on_an_old_disk_polls_the_witness_behind_a_lost_candidate`.
