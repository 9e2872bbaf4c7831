# partitions-1: A cut-off home wrote to dropped and renamed columns and tables

- **Found by:** The independent partitions tester, a model.
- **Symptom:** Acknowledged values were NULL or swapped, and a DELETE emptied a renamed table.
- **Cause:** ALTER TABLE returned without the nodes that it could not reach.
- **Fix:** A redefinition needs a lock that the table's homes and candidates have confirmed. See [atomic-ddl.md](../design/atomic-ddl.md).
- **Cost:** It is refused while one of them is unreachable and not declared lost.
- **Test:** `atomic_ddl::name_keeps_its_meaning_while_a_node_that_uses_it_is_cut_off` in the engine, which failed before the fix.
