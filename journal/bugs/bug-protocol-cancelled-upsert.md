# A cancelled upsert kept computing, and a portal outlived its rollback

- **Found by:** The independent protocol tester, a model.
- **Symptom:** An upsert of 200,000 rows still ran 20 s after its session had ended. A portal that ran `ROLLBACK TO` kept its name in use.
- **Cause:** The loop over the rows checked no cancellation. The running portal was not among those that the rollback closed.
- **Fix:** The loop checks for cancellation, and such a portal is dropped.
- **Cost:** None.
- **Tests:** `upsert::tests::cancellation_stops_the_updates`, and the case `ROLLBACK TO closes its own portal` in `tests/clients`. Both
  failed before the fixes.
