# A routed statement does not start again when the `is_readable` list changes

Found by the independent core tester, a model. Open: no fix was attempted, and it has no test.

- Promise: A7 (and A3). Severity: low to medium, a false `57P03` after 10 s whose message advises the predicate that the statement has.
- Trigger: a node becomes unreadable during a routed `UPDATE` or `DELETE` with an `is_readable` subquery, or during any `is_readable` query of a transaction that has routed writes to a scanned table.
- Cause: `evaluate_in_mesh` (crates/engine/src/query.rs:82) and `execute_modification` (dml.rs:70) forward the bound plan before `wait_for_outage` is set up. The home's `node_selection` has no link state, so nothing restarts the statement.
- Fix: send the selected homes in the `Step`, let the home run `wait_for_outage` on them and reply with the lost homes, and bind again on the connected node. The home must undo only that step. A restart on the connected node alone is unsafe for a committing step.
