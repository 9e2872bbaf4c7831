# The procedure for a new address cut its node off

- **Found by:** The independent tester of the operator's tools, a model.
- **Symptom:** After `topology apply` with another port, the node was unreachable from its next reconnection, also after a restart with the
  old file.
- **Cause:** A node listens where its topology file says, and its neighbours dial the catalog's address. The manual omitted the restart with
  the new file.
- **Fix:** The manual has that step. The code is unchanged, and a restart with the old file still leaves the node cut off.
- **Rejected:** Listening at the stored catalog's address. A node that was off during the change would then ignore its new file, and could
  be repaired only with an option.
- **Cost:** None.
- **Test:** None. The tester saw that a restart with the new file repairs it.
