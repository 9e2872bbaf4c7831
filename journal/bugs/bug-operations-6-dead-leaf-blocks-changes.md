# A dead leaf blocked every topology change

- **Found by:** The independent operations tester, a model.
- **Symptom:** 20 s after a leaf died, any change failed with `57P03`.
- **Cause:** The second copy of a sealed leaf is on a node that is not its neighbour. The check took the absent link for a removed
  one, and asked the dead leaf.
- **Fix:** Such a copy counts as lost only if its node is removed.
- **Test:** `a_dead_leaf_blocks_no_unrelated_change`.
- **Cost:** None in availability. Its time was not measured.
