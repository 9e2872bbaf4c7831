# An array beside `indkey` gets shifted subscripts

Found by the independent tester of the SQL fixes, a model.

- **Symptom:** `(coalesce(conkey, indkey::int2[]))[1]` gave the second element. After a window or a recursion, `indkey` started at 1.
- **Cause:** an array has no lower bound, and the binder treated a result as starting at 0 if any branch did.
- **Fix:** the binder tracks the bound through every operator. A subscript of a mixed value, and storing such an array, get `0A000`.
- **Test:** `array_with_an_unknown_lower_bound_is_not_subscripted_or_stored`.
- **Cost:** those statements need the slice `indkey[:]`.
