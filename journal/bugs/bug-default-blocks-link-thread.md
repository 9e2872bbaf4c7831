# A short `INSERT` evaluates defaults on the links' thread

Found by an independent tester of variants of earlier bugs, a model.

- **Symptom:** 400 rows with `DEFAULT factorial(30000)` stalled a node for 37 s.
- **Cause:** a short `INSERT` of literals was bound inline, whatever its defaults and conversions cost.
- **Fix:** it is bound inline only with at most 64 cells and 64 defaults, which are literals or like `now()`.
- **Test:** `only_an_insert_without_computation_is_cheap_to_bind`. It needs the new signature, so only the tester's script was run without the fix.
- **Cost:** other short insertions switch threads once more.
