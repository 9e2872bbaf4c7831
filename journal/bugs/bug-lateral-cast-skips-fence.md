# A cast in a correlated subquery revealed an omitted row

- **Found by:** The independent tester of the SQL fixes, a model.
- **Symptom:** A filter on `(SELECT note::int)` of an inner view or a CTE gave `22P02` with the text of a row that its join omits.
- **Cause:** The search for a fence saw the cast only in the right input of the correlated join, which does not have its column.
- **Fix:** If a condition reads that input, its expressions also count as conditions on the left input.
- **Cost:** More fences.
- **Test:** Two more views in `view_barriers::conditions_of_a_view_do_not_read_the_rows_that_an_inner_view_omits`.
