# One parameter for two columns is stored with the precision of the first

Found by the independent clients tester, a model.

- **Symptom:** `INSERT INTO t (day, seen_at) VALUES ($1, $1)` stored midnight.
- **Cause:** the first inferred type won, and later uses were cast from it.
- **Fix:** a row is bound before its columns give types, and inconsistent types get `42P08`, as in PostgreSQL.
- **Test:** `parameter_with_inconsistent_types_is_refused`. The tester's script failed without the fix.
- **Cost:** such a statement needs casts or two parameters.
- **Regression (open, no test):** `$1 IN (SELECT i FROM t WHERE n = $1)` with two types gets `42P08`, where PostgreSQL answers.
