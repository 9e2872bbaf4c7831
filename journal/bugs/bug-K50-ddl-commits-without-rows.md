# K50: A transaction kept its DROP and lost its rows

- **Found by:** The independent history tester, a model, who reproduced a documented limit.
- **Symptom:** A transaction moved rows and dropped their source. Its rows conflicted, and were then in neither table.
- **Cause:** DDL and rows had separate commit points.
- **Fix:** They have one. See [atomic-ddl.md](../design/atomic-ddl.md).
- **Cost:** Up to two more catalog changes. A crash at one step keeps the transaction's names locked until its node returns or is
  declared lost.
- **Test:** `atomic_ddl::ddl_and_rows_commit_together_if_their_node_crashes` in the engine, which failed before the fix.
