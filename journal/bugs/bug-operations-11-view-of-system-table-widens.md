# operations-11: An upgrade widened a view of a system table

- **Found by:** An independent tester, a model, on running nodes.
- **Symptom:** `SELECT * FROM cutwise.nodes` in a view of 0.1.0 had 13 columns instead of 8 after an upgrade.
- **Cause:** A view recorded the column counts of user relations only.
- **Fix:** A new view also records those of the tables in `cutwise`. The decoder of catalog formats 1 and 2 marks a view with its
  format, and the binder gives it that release's columns. Counts were the first plan, but the old binaries showed that six views
  of `pg_catalog` had changed too, four of them not at their end. The lists therefore have names.
- **Trap:** A node that skipped a release marks a view differently. Logged transactions hold fingerprints of views, so those leave
  out the mark.
- **Limit:** A view that an earlier upgrade has widened keeps those columns, because nothing records where it came from.
- **Test:** `compatibility::views_of_system_tables_keep_the_columns_of_their_release` opens directories that both binaries wrote.
- **Cost:** A view stores more column counts in the catalog.
