# A forced recovery half applies a write to several homes

- **Found by:** A model that tested the product on real processes. Two homes were cut off between their prepare and the decision, the client was acknowledged, and the other voters were then lost or emptied.
- **Symptom:** After `cutwise recover --force`, the two homes had their old rows. The returning homes had the new ones, and no answer warned.
- **Cause:** "Not recorded as committed" meant aborted, for an undecided write and for the numbers that a recovery skips. That holds only while the catalog forgets nothing. A voter also aborted the write as soon as a majority
  worked, before the recovering voters had proposed their repair.
- **Fix:** Those numbers are *unknown*. A node that installs a snapshot stores the outcomes that only its previous one had, and reports them. A home logs an outcome only after its node has stored it. A recovering voter gives its repair to all
  others before it votes, and a leader appends that first. An operator can abort the write, and a report that contradicts the catalog makes all answers warn. Replicated tables warn after such a recovery.
- **Rejected:** Aborting at once with a warning deletes the prepared rows, so a returning disk could no longer complete the write. Committing if all reachable homes have prepared is wrong when a lost one had refused, and the catalog does not know the homes of a write with priority.
- **Cost:** Catalog format 7. A voter makes a quorum read before it aborts another node's write.
- **Tests:** crates/engine/tests/integration/lost_commits.rs.
