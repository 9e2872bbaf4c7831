# A routed statement did not start again when the `is_readable` list changed

- **Found by:** The independent core tester, a model.
- **Symptom:** A routed `UPDATE`, or a query of a transaction with routed writes, got `57P03` after 10 s, with the advice to add
  the predicate that it had.
- **Cause:** The home ran a bound plan, and did not know which nodes the binder had seen as readable.
- **Fix:** The step carries those nodes. The home watches them while it reads, which precedes every effect, and replies
  `UnreadableHomes` without failing its transaction. The client's node binds again without them.
- **Cost:** A change of the wire format. The home logs the abandoned step as refused.
- **Test:** `readable_nodes::routed_statement_starts_again_when_a_selected_node_fails`, which failed before the fix.
