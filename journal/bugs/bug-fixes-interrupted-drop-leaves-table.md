# An interrupted DROP left NAME_dropped_ID behind (open)

- **Found by:** The independent tester of the atomic DDL, a model.
- **Symptom:** After cancelled or crashed commits, dropped tables kept their rows, although no home had been cut off.
- **Cause:** Only the dropping session released fragments.
- **Failed attempt:** A background task released the fragments within 10 s, assuming that no client had been told of a success. The next
  independent tester, a model, refuted that: the error says "committed, but", and a row that a cut-off home acknowledged afterwards was
  freed. The fix was undone, because a leftover table is documented and loses nothing.
- **Tests:** `row_acknowledged_after_an_interrupted_drop_is_kept`, and `known_bug_interrupted_drop_leaves_a_table_behind`.
