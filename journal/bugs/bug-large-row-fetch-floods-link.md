# A replica that lacks one large row floods its link

Found by an independent tester of variants of earlier bugs, a model.

- **Symptom:** with a row of 10 MB on a link of 2 Mbit/s, the writes of a leaf and all grid-wide queries failed without end.
- **Cause:** a slice of one row travelled in one reply at write priority. It outlasted its timeout, and each retry queued another.
- **Fix:** the source stores such a slice as a segment, which travels in chunks at background priority. A source with a full disk still sends it inline.
- **Test:** `fetch_of_one_large_row_delays_no_other_statement`.
- **Cost:** the source keeps that file for the timeout of its download.
