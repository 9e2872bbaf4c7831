# A `DELETE` skipped the seeded rows of a node that had not joined

- **Found by:** A tester, a model; it was in the known issues.
- **Symptom:** `DELETE ... WHERE cutwise_node = 's006'` on another node returned `DELETE 0`, and the rows appeared after the join.
- **Cause:** The statement's target was scanned like a query's table, which leaves out unstarted nodes.
- **Fix:** The target includes them, so the statement is routed to that home, which takes no write before its join.
- **Cost:** The statement fails with `57P03` while that node is off, also if it has no seeded rows.
- **Test:** `no_modification_skips_the_seeded_rows_of_a_node_that_has_not_joined` failed before the fix.
