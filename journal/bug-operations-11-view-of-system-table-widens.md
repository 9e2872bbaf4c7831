# operations-11: an upgrade widens a view of a system table

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `SELECT * FROM cutwise.nodes` in a view of 0.1.0 had 13 columns instead of 8 after an upgrade.

**Cause:** A view recorded the column counts of user relations only.

**Fix:** Partial. A new view also records those of the tables in `cutwise`. Views of earlier releases still widen. System
tables have only gained columns at their end, so the decoder of catalog formats 1 and 2 could add those releases' counts.
That was not built.

**Cost:** None.

**Test:** `view_records_the_column_count_of_a_system_table` in `crates/sql/tests/integration/statements.rs`.
