# A recursion handles whole iterations on the thread of the links

**Found by:** An independent tester, a model, by reading. No failure was observed.

**Cause:** `iterate_to_fixpoint` deduplicated and concatenated its rows on that thread, and did not reserve the
concatenation.

**Fix:** Both run on compute threads, and the concatenation is reserved.

**Cost:** A recursion across nodes needs twice the bytes of its rows in the budget.

**Test:** None shows the stall. The existing tests of recursions cover the results.
