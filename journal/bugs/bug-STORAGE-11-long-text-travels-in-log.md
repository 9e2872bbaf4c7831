# STORAGE-11: an `UPDATE` of a row with a long text blocked other writes

Found by the independent storage tester, a model.

- **Symptom:** One-row insertions got `53000`.
- **Cause:** `estimate_bytes` counts the first entries of a shared dictionary, not the used ones, so a row of 2 MB went into the log.
- **Fix:** Storage counts the entries that the rows use. Operators keep the cheaper estimate, since a shared dictionary is no new memory. A commit also stages
  its tables once they together exceed 256 KiB, which many tables below the threshold did.
- **Cost:** A sort of the dictionary codes of a written batch.
- **Test:** `long_text_and_many_medium_tables_delay_no_other_write`.
