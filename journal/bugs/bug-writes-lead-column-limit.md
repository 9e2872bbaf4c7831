# ADD COLUMN passed the limit of 1,664 columns

- **Found by:** The independent writes tester, a model, from reading.
- **Cause:** Only `CREATE TABLE` counted the columns.
- **Fix:** `ADD COLUMN` gets `54000` at the limit. Dropped columns count, as in PostgreSQL, because they keep their indexes.
- **Test:** `added_column_counts_toward_the_column_limit`.
- **Cost:** Such a statement is refused.
