# Setting one retention option reverts a concurrent change of the other, and expiry deletes current rows

Found on 7d8482e by the independent operations tester, a model. Open, and without a test.

- **Kind:** lost data. **Takes:** plain use, with two sessions. **Promises:** "A committed catalog change is never lost" (docs/guarantees.md), B1.
- **Trigger:** the retention is 30 days. A runs `BEGIN; ALTER TABLE events SET (retention_column = 'seen_at')`. B commits `SET (retention = '10 years')`. A commits. Insert a row that is 1 year old.
- **Expected:** 10 years, as in either serial order, or `40001`. **Actual:** both succeed, and the row expires. 2 of 2 runs; the control passes.
- **Cause:** `apply_table_options` (crates/sql/src/binder/definition.rs) copies the omitted option from the bound definition, and `SetRetention` (crates/catalog/src/change.rs) overwrites both without comparing.
  It is a variant of writes-5 in which the table keeps its name, id and columns, so a fix that compares only the id leaves it.
- **Same mistake (from reading):** `build_retention_confirmation` (crates/engine/src/ddl.rs) also confirms the copied period. After an upgrade, `SET (retention_column = ...)` alone would activate a paused `retention = 90` as 90 s.
