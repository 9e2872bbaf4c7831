# clients-4: a prepared `SELECT *` returned new columns under old names

**Found by.** The independent clients tester, a model.

**Symptom.** After a migration, values appeared under other columns.

**Cause.** Only type OIDs were compared.

**Fix.** Names and modifiers are compared too. A statement with parameters may lose a modifier, because an inferred
parameter has none. The error names the routine `RevalidateCachedQuery`, as in PostgreSQL.

**Cost.** None.

**Test.** `requests::prepared_statement_fails_if_a_result_column_has_another_name_or_modifier` in `crates/engine`, which
failed before the fix.
