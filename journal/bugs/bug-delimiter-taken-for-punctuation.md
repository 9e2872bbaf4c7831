# A delimiter becomes part of the only column

Found by the independent clients tester, a model.

- **Symptom:** `meter;;` followed by `m1;;` stored `m1;;`, with exit status 0.
- **Cause:** names match without their punctuation, so the comma tied with the real delimiter, and came first.
- **Fix:** a tie goes to an exact header, and then to the delimiter with the most fields. A name that still may contain the delimiter needs `--delimiter`.
- **Test:** `delimiter_is_not_taken_for_punctuation_of_a_name`.
- **Cost:** a file with the single unquoted name `Energy, kWh` needs that option.
