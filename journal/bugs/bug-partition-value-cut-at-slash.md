# A partition value is cut at a slash

Found by the independent clients tester, a model.

- **Symptom:** fastparquet writes `132/22kV` as `level=132/22kV/part.0.parquet`. The load stored `132`.
- **Cause:** plain directories below the root were skipped, because Hive writes such directories too.
- **Fix:** the two layouts are equal, so a plain directory directly below a text value is refused. Naming the `column=value` directory confirms the short value.
- **Test:** `text_partition_value_is_not_cut_at_an_unescaped_slash`.
- **Cost:** such a dataset is loaded one partition at a time.
