# STORAGE-5: compaction took four times the memory limit

Found by the independent storage tester, a model.

- **Symptom:** With 100 constant columns, a home and its replica each reached 1,130 MiB under a limit of 256 MiB.
- **Cause:** A merge was bounded by compressed bytes, and decoded all its rows twice.
- **Fix:** Merges and loads encode one column at a time. A merge whose column exceeds 64 MiB is abandoned, and its segments remember their decoded size, so that
  the next plan is shorter. A node runs one merge of segments at a time. A slice for another copy is bounded by its values and by its encoded size.
- **Second fix:** Texts of 3.5 kB still took 285 MiB under a limit of 128 MiB, because the 64 MiB applied at any limit. The bound is now a twelfth of the
  budget, and a merge charges three copies of its column, even if queries hold the whole budget. On a new cluster, that load then peaked at 61 MiB instead of 210. The rewrite of a single segment still decodes a whole column.
- **Cost:** Segments of long, compressible texts stay smaller, the more so under a limit below 1 GiB. During a merge, queries have up to a quarter less memory.
- **Test:** `merge_of_long_compressible_texts_is_abandoned_and_not_planned_again`, `slice_of_rows_far_above_the_average_size_is_bounded`. `known_bug_rewrite_of_one_segment_decodes_a_whole_column` shows the rest. No test measures the peak; the tester's script does.
