# plans-2: an aggregate of a fragmented table does not spill

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A duplicate check on 1.5 million rows a node failed with `53200` at 128 MiB, although one node with all
rows answered it.

**Cause:** A merging `ToOwner` held its whole input and output.

**Fix:** An input above 1/8 of the budget is recomputed if its rows cannot vary. Only groups with shared keys are held.
The others stream through a merging aggregate, which can spill. The fix is partial: the root of a `Reduce` and the
receivers of a `Shuffle` still hold all their rows.

The script's `count(DISTINCT id)` is planned as such a `Reduce`, and still fails.

**Cost:** Such an input is aggregated up to three times.

**Test:** `groups_beyond_the_memory_spill_and_shared_groups_are_merged` in `crates/engine/tests/integration/stages.rs`.
