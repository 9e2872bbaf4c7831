# Setting `retention_column` after an upgrade activates a paused retention without a unit

Found on 7d8482e by the independent operations tester, a model. Open, and without a test.

- **Kind:** lost data. **Takes:** plain use after an upgrade. **Promise:** R17, and the changelog's pause of such a retention until it is set again.
- **Trigger:** create a table with `retention = 90` on faf4dea, upgrade, and run `ALTER TABLE events SET (retention_column = 'seen_at')`.
- **Expected:** expiry stays paused, or the statement asks for a unit. **Actual:** it succeeds, and rows of age 1 hour expire. 2 of 2 runs; the control passes.
- **Cause:** `apply_table_options` (crates/sql/src/binder/definition.rs) copies the stored period, and `build_retention_confirmation` (crates/engine/src/ddl.rs) confirms it as if the statement had given it.
- **Same mistake:** tools_retention_option_is_reverted.
