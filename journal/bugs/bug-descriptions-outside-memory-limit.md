# Descriptions of prepared statements are outside the memory limit

Found by an independent tester of variants of earlier bugs, a model.

- **Symptom:** 2,500 statements of 1,600 columns took 559 MiB at a limit of 128 MiB.
- **Cause:** only the text and its syntax tree were reserved.
- **Fix:** the description is reserved too.
- **Test:** `descriptions_of_prepared_statements_count_against_the_limit`.
- **Cost:** such a statement can get `53200`.
