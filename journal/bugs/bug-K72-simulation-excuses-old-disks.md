# K72: the simulation excused too much after an old disk

- **Found by:** a review by a model.
- **Symptom:** After one backup was restored, any write of that node and of its neighbours could be missing, even a later one. No backup was restored while
  another disk was out. So no seed could show K2 or K3.
- **Fix:** Each acknowledged write records its log position. A restoration reads from every disk which positions it has or has witnessed. A missing write is excused only
  if the backup erased it, and each other disk that knew of it was lost too or belongs to an unreachable witness. A backup may now be the second removed disk,
  and `--schedule old-disks` begins with both disks of a write.
- **Still lenient:** A node counts as lost once an operator has tried to declare it so, and a witness as unreachable once it was after any later step.
- **Test:** `old_disks_hide_only_writes_that_no_reachable_disk_knows_of`.
- **Cost:** None; only the simulation changed.
