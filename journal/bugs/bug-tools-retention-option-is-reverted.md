# Setting one retention option reverted a concurrent change of the other

Found on 7d8482e by the independent operations tester, a model.

- **Symptom:** One session set `retention_column` in a transaction, while another committed `retention = '10 years'`. Both succeeded, the period
  was 30 days again, and a row of age 1 year expired.
- **Cause:** The binder copies the omitted option from the bound definition, and the commit overwrote both without comparing.
- **Fix:** That of [writes-5](bug-writes-5-commit-applies-ddl-by-name.md): the commit expects the whole bound definition, and fails with `40001` otherwise.
- **Test:** `setting_one_option_does_not_revert_a_concurrent_change_of_the_other`.
- **Cost:** Such a transaction gets `40001`, and must be retried.
