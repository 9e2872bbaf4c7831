# K52: elements of a shared window array are refused

**Found by:** The differential test.

**Symptom:** Reading one element of `array_agg(x) OVER ()` in each of 20,000 rows failed with `53200`.

**Cause:** The window charged the array to the budget once for each row that shares it.

**Fix:** It counts consecutive references to one array once. A result that holds the arrays still counts each row's,
because its encoding has them all.

**Cost:** One pointer comparison for each row.

**Test:** `crates/differential/tests/slt/shared_window_array.slt`, which was an expected failure, and
`rows_with_one_window_frame_share_the_memory_of_their_array` in `crates/engine/tests/integration/stages.rs`.
