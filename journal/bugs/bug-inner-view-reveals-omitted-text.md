# An error of a view reveals a row that its inner view omits

**Found by:** An independent tester, a model, on running nodes.

**Symptom:** A restricted role's `SELECT *` got `22P02` with the text of an omitted row, if the view joined on
`note::int` of an inner view.

**Cause:** Only the reader's expressions were kept out of a view. The view's own join key moved below the join that
omits the row.

**Fix:** Every inner view and subquery of a restricted view gets the [fence of a
CTE](bug-filter-enters-twice-used-cte.md), for any call that can fail. The conditions of a single `SELECT` still have no
order, as in PostgreSQL.

**Cost:** For a restricted role, such an inner view is held in memory.

**Test:** `conditions_of_a_view_do_not_read_the_rows_that_an_inner_view_omits`, whose first case was an expected
failure.
