# clients-11: a request kept its `DELETE` after a failed `COPY TO`

**Found by.** The independent clients tester, a model.

**Symptom.** The export failed with `22P02`, and the deleted rows were gone.

**Cause.** The request committed before the lazy stream of the export ran.

**Fix.** `finish_copy` commits after the transfer in both directions. In the extended protocol, `COPY FROM` commits only
if `Sync` follows `CopyDone`, and then before `CommandComplete`, because tokio-postgres reads no later error.

**Cost.** An extended-protocol `COPY` checks the keys of its first 16 MiB early.

**Test.** `requests::request_does_not_commit_before_its_export_has_succeeded` in `crates/engine`, which failed before
the fix.
