# A large fragment can be neither truncated nor restored

Found by the independent operations tester, a model.

- **Symptom:** `TRUNCATE` of 8 million rows failed with `53200` at 128 MiB.
- **Cause:** a deletion collected its row ids as a result, and the transaction reserved 16 bytes for each.
- **Fix:** a local deletion without `RETURNING` streams the ids into a bitmap. That alone failed on the reservation, which now counts ranges of ids.
- **Test:** `deletion_does_not_collect_its_row_ids`.
- **Cost:** one more pass over the ids. Its time was not measured.
