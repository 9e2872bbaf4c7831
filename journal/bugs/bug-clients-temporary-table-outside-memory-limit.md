# A join with a temporary table aborted the node

- **Found by:** The independent client tester, a model.
- **Symptom:** Two million integers took over 768 MiB under a limit of 128 MiB.
- **Cause:** The rows became part of the plan, which is copied several times, without a reservation.
- **Fix:** The statement reserves six copies of them before it converts them.
- **Cost:** Such a query gets `53200` above about 400 bytes of free budget for each value.
- **Test:** `requests::temporary_rows_in_a_plan_count_against_the_memory_limit` in the engine. Only the tester's script was run without the
  fix.
