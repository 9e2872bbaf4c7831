# Signs before a power, parentheses in `ROLLUP`, and `regclass` literals

Found by independent testers, models.

- **Symptom:** `- -2 ^ 2` was negative, `ROLLUP ((g + 1) * 2)` got `42601`, and a literal beside a `regclass` kept its spelling.
- **Cause:** only the innermost sign moved to the base; a leading parenthesis began a list; the literal was not parsed as a name.
- **Fix:** all three follow PostgreSQL.
- **Test:** `signs_and_rollup_keys_are_parsed_as_in_postgresql` has the first two.
- **Cost:** none.
