# writes-17: a rename stopped the expiry of an initial table

Found by the independent writes tester, a model (`writes_rename_stops_expiry.py`).

**Cause.** A retention under an hour is trusted if `schema.sql` has it. That table was looked up by name.

**Fix.** It is looked up by id.

**Test.** `renamed_initial_table_with_a_short_retention_expires`.

**Cost.** None in availability. Its time was not measured.
