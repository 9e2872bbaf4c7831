# A backlog of expired rows above the memory limit never expired

- **Found by:** The fourth independent tester of the core, a model.
- **Symptom:** With a limit of 128 MiB, 8 million expired rows remained, and each round logged `out of query memory`.
- **Cause:** One transaction deleted all expired rows, and needs 16 bytes for each.
- **Fix:** A round deletes batches of at most 1/256 of the limit in rows, all under one confirmed time, until a batch is short.
- **Cost:** One commit for each batch. A query can see a round that is partly done.
- **Test:** `rows_expire_although_their_ids_exceed_the_memory_limit` failed before the fix.
