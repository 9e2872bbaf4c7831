# Setting `retention_column` after an upgrade activated a paused retention without a unit

Found on 7d8482e by the independent operations tester, a model.

- **Symptom:** A table of faf4dea had `retention = 90`. After the upgrade and `SET (retention_column = 'seen_at')`, rows of age 1 hour expired.
- **Cause:** The binder copied the stored period, and the engine confirmed it as if the statement had given it.
- **Fix:** Only a statement that names `retention` confirms it. A short retention of the initial schema is recognized by its period alone, so
  that a change of its column does not pause it.
- **Test:** `setting_only_the_column_neither_activates_nor_pauses_a_short_retention`.
- **Cost:** None in availability. Its time was not measured.
