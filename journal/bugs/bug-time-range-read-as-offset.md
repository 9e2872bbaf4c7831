# A range of times in a file was read as a time with an offset

- **Found by:** The independent tester of the operator's tools, a model.
- **Symptom:** `1 Mar 2025 00:00-00:15`, as meter exports write it, loaded as 00:15. Other quarters of the hour were shifted by hours.
- **Cause:** The end of the range has the syntax of an offset from UTC.
- **Fix:** `cutwise load` refuses it unless a zone has that offset. A file with a full day of ranges is therefore refused. A lone
  `04:00-05:00` is valid ISO 8601, and still loads.
- **First attempt:** It missed ranges with seconds, as the independent tester of the fixes, a model, found. Offsets had seconds only before 1976.
- **Cost:** None measured.
- **Test:** `offset_that_cannot_be_applied_is_an_error` in the formats, which failed before the fix.
