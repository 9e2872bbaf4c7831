# `marginals` quotes a row that an inner view omits

Found by an independent tester of variants of earlier bugs, a model.

- **Symptom:** a cast in a restricted model view failed with the text of an omitted row.
- **Cause:** only views in `FROM` got the fences around their subqueries.
- **Fix:** both use `guard_restricted_view`.
- **Test:** `conditions_of_a_model_view_do_not_read_the_rows_that_an_inner_view_omits`.
- **Cost:** such an inner view is materialized for a restricted role.
