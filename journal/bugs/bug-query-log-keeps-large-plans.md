# The query log keeps large plans outside the memory limit

Found by an independent tester of variants of earlier bugs, a model.

- **Symptom:** 150 queries with an array of 4 MB left 806 MiB resident at a limit of 128 MiB.
- **Cause:** each of 100 records kept its plan with the constants.
- **Fix:** a record omits a plan with over 128 KiB of constants.
- **Test:** `query_log_keeps_no_plan_with_large_constants`.
- **Cost:** the dashboard has no plan for such a query, and `predicted_rounds` is NULL.
