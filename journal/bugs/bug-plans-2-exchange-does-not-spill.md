# plans-2: an aggregate of a fragmented table does not spill

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A duplicate check on 1.5 million rows a node failed with `53200` at 128 MiB, although one node with all
rows answered it.

**Cause:** A merging `ToOwner` held its whole input and output.

**Fix:** An input above 1/8 of the budget is recomputed if its rows cannot vary. Only groups with shared keys are held.
The others stream through a merging aggregate, which can spill.

The script's `count(DISTINCT id)` is planned as a `Reduce`, and still failed after that fix. The senders and the root
of a `Reduce`, and stages with a blocking operator, now write large outputs to checksummed spill files. The root merges
spilled groups once, with the aggregate operator.

A `Shuffle` or `Broadcast` now spills its input and its output too. Each payload ends with a flag that tells whether it is
its sender's last. The receivers acknowledge every other one, so that one block of each sender is in transit. A `ToNode`,
and the rows with shared keys of a `ToHolders` or `ToOwner`, are still held.

**Cost:** Such an input is aggregated up to three times. Other outputs above 1/8 of the budget, and received rows
above 1/16, need the disk. A nonempty payload of a broadcast or a keyed exchange has one more byte. The time was not measured.

**Test:** `groups_beyond_the_memory_spill_and_shared_groups_are_merged` and
`the_senders_and_the_root_of_a_reduction_spill`, whose first query was an expected failure, in `crates/engine/tests/integration/stages.rs`.
`the_senders_and_receivers_of_a_shuffle_spill` and `the_root_and_receivers_of_a_broadcast_spill` in that file both failed
with `53200` without the fix.
