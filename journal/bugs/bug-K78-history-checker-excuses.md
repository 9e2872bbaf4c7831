# K78: The history checker excused too much

- **Found by:** A review of the written record, by a model.
- **Symptom:** The checker accepted an old role after a pause, an old view beside a partition, and a burst in which every query was refused.
- **Cause:** The first two excuses described K40 and K21, which are since fixed for those cases.
- **Fix:** All three are violations now.
- **Remaining:** `cleanup` is still read only after the restart of all nodes, because no node is idle under the load. A burst needs no
  refusal, since a fast machine may answer all of it.
- **Test:** The planted violations in `tests/history`. The three new cases failed with the old checker.
- **Cost:** None in the product.
