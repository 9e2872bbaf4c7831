# operations-12: the greatest timestamp becomes infinity

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** `294247-01-10 04:00:54.775807` of an earlier release reads as `infinity`.

**Cause:** Both are the largest 64-bit integer.

**Fix:** None. Release 7d8482e stores `infinity` with the same bytes and may have merged old segments with new ones, so
a stored value does not tell which is meant. The changelog has an upgrade step.

**Cost:** None.

**Test:** None.
