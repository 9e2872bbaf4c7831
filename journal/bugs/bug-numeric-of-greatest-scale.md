# A numeric with 16,381 or more decimal places cannot be backed up

Found by an independent operations tester, a model.

- **Symptom:** `cutwise backup` of a table with `1e-16383` fails with `22003`, and so do binary `COPY FROM` and a binary parameter.
- **Cause:** the binary format pads the fraction to 16,384 digits, and the decoder checked the limit of 16,383 before it removed the padding.
- **Fix:** it removes that digit first.
- **Test:** `numerics_at_the_limits_round_trip`.
- **Cost:** none.
