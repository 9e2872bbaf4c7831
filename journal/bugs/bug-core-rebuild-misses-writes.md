# A rebuild's validation missed concurrent writes

- **Found by:** The independent core tester, a model.
- **Symptom:** A transaction that copied and dropped a table lost an acknowledged write in five cases: a row was inserted and deleted around
  the copy; the read followed DDL without an effect; the writer's node had joined since; it was declared lost since; or the `DROP` was
  retried after an empty copy.
- **Cause:** The validation compared only the first read of each fragment, only on drained homes that it had read. Reads were recorded only
  after an effective change, and a retry cleared them.
- **Fix:** Two different reads of a fragment count as a change. A home that was not started at the read must be empty, and a lost one is
  read again from its replicas. Any DDL statement starts the recording, and a retry keeps the earlier reads.
- **Cost:** One more query in the commit of a rebuild while a home is lost.
- **Tests:** `ddl_recovery::{rebuild_fails_if_*, reads_after_ddl_without_an_effect_count_as_copies}` and
  `statement_races::retry_of_a_drop_remembers_the_empty_copy_before_it` in the engine. Each failed before the fix.
