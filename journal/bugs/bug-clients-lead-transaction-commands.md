# clients-lead: transaction commands differed from PostgreSQL

**Found by.** The independent clients tester, a model.

**Symptom.** `SHOW transaction_isolation` gave `read committed` under `REPEATABLE READ`. `ROLLBACK TO` outside a block
gave `3B001`. `DECLARE` failed in a request of several statements, and so did a write to a temporary table in a
read-only transaction.

**Cause.** The level was a constant setting, and the other checks were too broad.

**Fix.** The setting follows the transaction, whose level can change only before its first query or savepoint. The
checks are those of PostgreSQL.

**Cost.** None.

**Test.** `requests::transaction_commands_have_the_results_of_postgresql` in `crates/engine`.
