# queries: stored parameter

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A view or default with `$1` took the parameters of later statements.

**Cause:** Stored text was bound with the statement's parameters.

**Fix:** A definition has no parameters, when it is created or read, so both get `42P02`.

**Cost:** An existing definition with a parameter must be created again.

**Test:** `definitions_cannot_have_parameters` in `crates/sql`.
