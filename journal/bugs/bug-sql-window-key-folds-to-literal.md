# A window ignored a ROLLUP key that folds to a literal

- **Found by:** The independent tester of the SQL fixes, a model.
- **Symptom:** `sum(sum(a)) OVER (PARTITION BY k)` was doubled. It was a regression of the fix of simplified group keys.
- **Cause:** Only whole outputs were matched with their key before simplification.
- **Fix:** Whole partition and sort keys of windows are matched too.
- **Cost:** None.
- **Test:** The last query of `simplified_group_keys.slt`. Its two windows failed in the tester's script before the fix.
