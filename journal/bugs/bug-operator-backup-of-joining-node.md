# The backup of a joining node was empty

- **Found by:** The independent operations tester, a model.
- **Symptom:** `backup --node` of a seeded node whose replica was off saved no row with status 0, and its restore deleted the seeded rows.
- **Cause:** Queries omit a node that has not started, and `backup` checked only that the node is a home of the table.
- **Fix:** `backup` refuses a node that has not finished joining.
- **Cost:** That includes a joining node whose rows are already readable.
- **Test:** `backup_of_a_node_that_has_not_joined_fails`, which failed before the fix.
