# loading-2: A home that committed was printed as failed

- **Found by:** the independent loading tester, a model.
- **Symptom:** After a lost connection, the advised `--only-nodes` loaded the rows twice.
- **Cause:** Every error of a `COPY` counted as a failure.
- **Fix:** A load ends with an explicit `COMMIT`, so an earlier error is a certain failure. `classify_commit_error`
  marks `40003`, a fatal error and a lost connection as unknown, for `load`, `restore` and `sql`. The advice lists only
  failed homes.
- **Cost:** Three more short requests for each home. Not timed.
- **Test:** `lost_acknowledgement_is_an_unknown_outcome`, which failed before the fix.
