# A dropped name stayed reserved for a node that knew of the DROP

- **Found by:** The independent tester of the atomic DDL, a model.
- **Symptom:** A node missed a `DROP`, returned, and later failed again. `CREATE TABLE` with that name then got `57P03`.
- **Cause:** Only later DDL recorded which nodes had learned of a `DROP`.
- **Fix:** The first reachable node among those that still reserve a name runs a barrier and records its result.
- **Cost:** One barrier after such a return. It repeats, at last every 5 minutes, while a reachable node cannot confirm.
- **Test:** `ddl_conflicts::node_that_has_learned_of_a_drop_no_longer_reserves_the_name`, which failed before the fix.
