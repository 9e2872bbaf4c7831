# A DELETE with a join skipped the seeded rows of an unstarted node

- **Found by:** The independent tester of the membership fixes, a model.
- **Symptom:** With `USING` or `IN (subquery)` on the same node, the statement still returned `DELETE 0`, and the rows appeared after the
  join.
- **Cause:** The other scan had no home, so the whole plan was empty and named no home.
- **Fix:** An empty modification that names an unstarted node is refused with `57P03`.
- **Failed attempt:** Routing it to that node. A node that had just started ran the empty plan, so the script still failed.
  The second attempt looked for the name as a literal, and the next tester passed it with `LIKE`. The conditions are now evaluated.
- **Cost:** None.
- **Test:** Two more statements in `no_modification_skips_the_seeded_rows_of_a_node_that_has_not_joined`. The tester's script showed both
  forms before the fix.
