# An added key does not cover the earlier rows of its transaction

Found by an independent tester of variants of earlier bugs, a model.

- **Symptom:** a transaction inserted key 5 and added the key. Another inserted 5. The first then saw both rows, and deleted both.
- **Cause:** its earlier rows were not in the index that detects such a conflict.
- **Fix:** adding the key indexes them. Two rows that others commit can still have one key until the `COMMIT` validates it, because an open transaction locks nothing.
- **Test:** `added_key_covers_the_earlier_rows_of_its_transaction`.
- **Cost:** 40 bytes for each such row.
