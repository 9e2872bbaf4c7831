# A node with a small memory limit could not back up its own fragment

- **Found by:** The independent tester of the operator's tools, a model.
- **Symptom:** `53200` for 1.1 million rows of 100 bytes at a limit of 128 MiB.
- **Cause:** An export decoded one whole segment, of up to 128 MiB.
- **Fix:** It evaluates an eighth of a segment at a time. So does a streamed `INSERT ... SELECT`.
- **Cost:** Eight passes over each segment's deletion markers. Not timed.
- **Test:** `large_writes::exported_segment_may_be_larger_than_the_memory_limit`, which failed before the fix.
