# A column showed a discarded column's values after two voters were replaced

- **Found by:** The third independent recovery tester, a model.
- **Symptom:** A diverged table had the values of `salary` in the later column `room`.
- **Cause:** The fix of K6 reserved columns only if a voter was silent, but the old disk of a replaced voter can return too.
- **Fix:** Columns are reserved whenever fewer than half of the voters have a log.
- **Test:** `no_column_index_is_reused_after_a_majority_of_the_voters_was_replaced`.
- **Cost:** More column indexes stay unused after such a replacement.
