# A repeated array parameter is outside every limit

Found by an independent tester of variants of earlier bugs, a model.

- **Symptom:** 150 uses of 100,000 elements took 6.5 GB.
- **Cause:** each use expands to one node for each element.
- **Fix:** each use after the first counts toward the limit of 1,000,000 nodes.
- **Test:** `repeated_array_parameter_counts_against_the_node_limit`.
- **Cost:** such a statement gets `54000`.
