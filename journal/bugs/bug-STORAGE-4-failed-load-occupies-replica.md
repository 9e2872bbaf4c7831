# STORAGE-4: a failed load kept its space on the replicas

Found by the independent storage tester, a model.

- **Symptom:** A load that fit got `53100` while every table was empty.
- **Cause:** Staged segments shared one expiry of 600 s, which each later load renewed.
- **Fix:** Each has its own expiry, and the candidate asks the home every 2 s for its last byte. An abort message was rejected, because a crash
  or a partition loses it. A reply releases the segment only if the home has not staged it again meanwhile.
- **Cost:** One small background request every 2 s for each staged segment.
- **Test:** `candidate_releases_the_segments_of_an_abandoned_load_within_seconds`.
