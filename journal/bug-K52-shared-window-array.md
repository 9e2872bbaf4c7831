# K52: `array_agg(x) OVER ()` is refused for memory (open)

**Found by.** The differential test.

**Symptom.** Reading one element of the array in each of 20,000 rows gets `53200` for 16 GB.

**Cause.** All rows share one array, but `Column::estimate_bytes` counts it for each.

**Why it is open.** The same estimate bounds what a spill or a message encodes, where the rows do not share the array. Counting it
once would turn this refusal into an allocation of 16 GB. A fix needs two estimates, or encoders that keep the sharing. Neither was
built. Compute the array in a subquery instead.

**Test.** `known_bug_shared_window_array` in `crates/differential`.
