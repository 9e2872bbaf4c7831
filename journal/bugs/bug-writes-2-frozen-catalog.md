# writes-2: A transaction with DDL used an outdated catalog

- **Found by:** The independent writes tester, a model.
- **Symptom:** It emptied a table that another session had renamed to an archive, and read a replaced view.
- **Cause:** The first DDL statement copied the catalog for the rest of the transaction.
- **Fix:** `replay_ddl` applies the transaction's changes to the current catalog before each binding. Provisional table ids depend
  only on the order of creation, so they survive.
- **Cost:** One copy of the catalog for each new version that such a transaction meets.
- **Test:** `concurrent_ddl::transaction_with_ddl_resolves_names_in_the_current_catalog` in the engine, which failed before the
  fix.
