# Local scope reveals the rows that a restricted view omits

Found by an independent tester of variants of earlier bugs, a model.

- **Symptom:** after `SET cutwise.scope = 'local'`, a view with `NOT IN` returned rows that another node's rows exclude.
- **Cause:** the scope also narrows the scans inside a view.
- **Fix:** such a view gets `42501` for a restricted role, unless fewer input rows can only give it fewer rows. The check precedes normalization, which removes a join with an empty scan.
- **Test:** `local_scope_adds_no_row_to_a_restricted_view`.
- **Cost:** under local scope, such a role cannot read a view with an aggregate, a window, a limit, an outer join or a subquery of a narrowed table.
