# An array beside `indkey` gets shifted subscripts (open)

- **Found by:** The independent tester of the SQL fixes, a model.
- **Symptom:** `(coalesce(conkey, indkey::int2[]))[1]` gives the second element of `conkey`. After `first_value`, a recursive CTE or `CREATE
  TABLE AS`, `indkey` starts at 1 again.
- **Cause:** An array has no lower bound. Since bug-catalog-subscripts-and-order.md, the binder treats a result as starting at 0 if any
  branch does. That fix stays, because it corrects the common `indkey[0]`.
- **Fix:** Not attempted. A subscript of a mixed value could be refused.
- **Cost:** None.
- **Test:** `known_bug_array_beside_an_index_vector_has_shifted_subscripts`.
