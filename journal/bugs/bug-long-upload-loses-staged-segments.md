# A bulk load that took over ten minutes was acknowledged with rows on one disk

- **Found by:** The independent core tester, a model.
- **Symptom:** After an upload of more than 600 s, which is about 135 MB at 2 Mbit/s, the commit blocked the home's writes for as long
  again. It was then acknowledged although no replica had its first segments. In the test, the replica lacked 1,048,576 of 3,600,000 rows
  after the home's crash.
- **Cause:** A replica released each staged segment 600 s after the request for that segment. The replication session uploaded them again,
  the first expired again, and the session still counted them as present.
- **Fix:** The timeout runs from the last request for any segment. bug-confirmation-without-segments.md has the check that makes any release safe.
- **Related:** Only a segment that took over 2 s extended the timeout of the commit, so a load of many small ones could get `40003`. Each finished
  segment now does. This has no test of its own.
- **Cost:** The segments of a load whose home is unreachable stay on the replica for up to 600 s after its last request, as before. None
  otherwise.
- **Test:** `bulk::candidate_keeps_the_first_segments_of_a_long_upload` in the store, which failed before the fix.
