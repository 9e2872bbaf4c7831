# operations-3: A backup under a role's local scope was empty

- **Found by:** the independent operations tester, a model.
- **Symptom:** `backup --node` succeeded, and its restore deleted every row.
- **Cause:** The command kept the role's default `cutwise.scope`.
- **Fix:** `backup`, `restore` and `load` set the global scope.
- **Cost:** One request.
- **Test:** `backup_ignores_the_default_scope_of_its_role`, which failed before the fix.
