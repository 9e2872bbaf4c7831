# STORAGE-9: a candidate's crash during a load failed unrelated writes

Found by the independent storage tester, a model.

- **Symptom:** A one-row `INSERT` got `40003`.
- **Cause:** The entry was appended although no live candidate had all its segments, and later entries waited behind the download.
- **Fix:** A commit first gathers all its segments on one candidate, without a lock. If that candidate fails after this, the other writes wait for as long as the
  download reports progress.
- **Cost:** One more round trip for each segment of a commit with several large changes.
- **Test:** `crash_of_the_candidate_that_has_the_staged_rows_fails_no_write`.
