# A foreign key outlived the table that it referred to

- **Found by:** The second independent core tester, a model.
- **Symptom:** After `DROP TABLE parent CASCADE`, the key referred to an unrelated column of the next table of that name.
- **Cause:** A key holds a name and column indexes, and `DropTable` ignored it.
- **Fix:** The transaction first replaces each referring table, so logged changes keep their meaning. A new key expects its
  table's definition, and a commit fails if a key to a table that it drops has appeared.
- **Regression:** A new key then got `40001` beside `ADD COLUMN` on its table, as the next independent tester, a model, found. Its
  expectation is now renewed while the table keeps its names and columns.
- **Remains:** A key that commits between that check and the `DROP`'s proposal, and the keys that earlier releases left.
- **Test:** `ddl_conflicts::foreign_key_does_not_outlive_the_table_that_it_references`, which failed before the fix.
- **Cost:** A `DROP TABLE` also replaces the definitions of the referring tables, and can get `40001` beside a new key.
