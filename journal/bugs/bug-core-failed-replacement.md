# A replacement that failed at `COMMIT` aborted a concurrent one

**Found by.** The independent core tester, a model.

**Symptom.** Two transactions ran `DELETE FROM t; INSERT ...`. The first failed with `23505`, and the second with a
false `40001`.

**Cause.** A replacement was counted before the store had accepted it.

**Fix.** It is counted under the write lock, and withdrawn unless its entry is appended. An exclusive lock for the whole
commit was rejected, because it could deadlock with the name locks of DDL.

**Cost.** None.

**Test.** `key_checks::replacement_that_fails_at_its_commit_does_not_abort_another` in `crates/engine`.
