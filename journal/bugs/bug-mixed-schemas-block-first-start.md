# A ring of five with two other initial schemas never started

- **Found by:** An earlier check of the fix for mixed initial schemas, by a model.
- **Symptom:** No node accepted clients, although three of five voters had the same files.
- **Cause:** A voter whose neighbours all disagreed with it ran no consensus, even if it belonged to the majority.
- **Fix:** It votes, since requests of another genesis are declined anyway, and serves once its genesis is the cluster's. The log's errors name the files and the remedy.
- **Limit:** If each node of the majority has a misconfigured replica, none is ready until the files are corrected, as the log says. With real
  processes that was so for s000 and s002, and all five nodes became ready for s000 and s001.
- **Test:** `a_majority_with_one_initial_schema_starts_wherever_the_other_nodes_are`.
- **Cost:** None in availability. Its time was not measured.
