# A restore reuses the damaged segment that it should replace

Found by the independent operations tester, a model.

- **Symptom:** all copies of a segment had damage that no read had found. A restore was acknowledged, and its rows were then reported as lost.
- **Cause:** segments are named by their content. The home kept its mapping of the replaced file, and a replica confirmed a registered segment without reading it.
- **Fix:** both verify a segment before they reuse it, and replace a damaged one. Discarding damage affects only the damaged instance of that content.
- **Test:** `repeated_load_replaces_damaged_segments_with_its_content`, on real processes. A simulated version passed without the fix.
- **Cost:** a segment that already exists is read twice more.
