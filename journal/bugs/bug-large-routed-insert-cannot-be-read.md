# A block could not read a table after a large INSERT for another home

- **Found by:** The independent protocol tester, a model.
- **Symptom:** After `INSERT ... SELECT` of 20 MB for another home, a query of the table in the same block got `0A000`. A local `INSERT` has
  no such limit.
- **Cause:** A large `INSERT` travels in parts, as a `COPY` does. The home could not tell them apart, and moved the rows to a bulk load.
- **Fix:** Each part says whether it must stay readable.
- **Cost:** A new link protocol. Such rows must fit the home's memory limit, as those of a local `INSERT` in a block must.
- **Test:** `routed_writes::large_routed_insert_can_be_read_in_its_block`, which was marked as expected to fail.
