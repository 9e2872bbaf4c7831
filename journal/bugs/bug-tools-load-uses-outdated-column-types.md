# `cutwise load` stores other numbers if a column gets another type during the command

Found on 7d8482e by the independent operations tester, a model.

- **Kind:** wrong answer; the stored value is wrong. **Takes:** plain use, with a concurrent migration. **Promises:** L1, L4, B3.
- **Trigger:** `cutwise load a.csv b.csv`. After a.csv, `kwh BIGINT` becomes `DOUBLE PRECISION` by `ADD COLUMN`, `UPDATE`, `DROP COLUMN` and `RENAME COLUMN`. No `COPY` overlaps the DDL.
- **Expected:** 2500 from b.csv, or an error. **Actual:** status 0, and 1.235e-320. 2 of 2 runs; the control passes.
- **Cause:** `run` (crates/cutwise/src/commands/load.rs) calls `fetch_columns` once. Each later binary `COPY` is bound anew by column names, and its bytes carry no type.
- **Same mistake (from reading):** a split load of one file, which reads the whole file before its first `COPY`; `restore_backup`, between `describe_fragment` and its `COPY`;
  a table that is dropped and created again; any two types of one width, such as `INT`, `REAL` and `DATE`.
- **Fix:** `load` reads the columns for each file. `CopyColumns::check_types` compares them again after every binary `COPY` of `load`, `backup` and
  `restore`, before the commit. It costs two more requests for each `COPY`.
- **Test:** `load_stores_nothing_if_a_column_changes_its_type_while_the_file_is_read`.
