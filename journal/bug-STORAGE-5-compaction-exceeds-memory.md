# STORAGE-5: compaction took four times the memory limit

Found by the independent storage tester, a model.

- **Symptom:** With 100 constant columns, a home and its replica each reached 1,130 MiB under a limit of 256 MiB.
- **Cause:** A merge was bounded by compressed bytes, and decoded all its rows twice.
- **Fix:** Merges and loads encode one column at a time. A merge whose column exceeds 64 MiB is abandoned, and its segments remember their decoded size, so that
  the next plan is shorter. A node runs one merge of segments at a time. A slice for another copy is bounded by its values and by its encoded size.
- **Cost:** That column is still outside the memory limit. Segments of long, compressible texts stay smaller.
- **Test:** `merge_of_long_compressible_texts_is_abandoned_and_not_planned_again`, `slice_of_rows_far_above_the_average_size_is_bounded`. No test measures the peak; the tester's script does.
