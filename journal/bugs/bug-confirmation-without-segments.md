# A replica confirmed an entry whose segment it had freed

- **Found by:** The independent tester of the storage fixes, a model.
- **Symptom:** A load had the same segments as older tables, which were dropped during its upload. It was acknowledged, and 100,000 rows
  were gone after the home lost its disk.
- **Cause:** The first fix of bug-long-upload-loses-staged-segments.md released a staged segment that the fragment already had, and the
  `DROP` then freed it. That fix only ended the session at a timeout. Nothing checked the segments where an entry is confirmed.
- **Fix:** Each `Append` names the segments of the unconfirmed entries. The replica holds them while it applies the entries, or refuses, and
  the next session uploads them again.
- **Cost:** One byte in each `Append`.
- **Test:** `bulk::candidate_confirms_no_entry_whose_segment_it_has_freed_since_the_upload` in the store, which failed before the fix.
