# STORAGE-1: `23505` for a row that no query saw

Found by the independent storage tester, a model. With the home's disk stalled, an `INSERT` got `40003`, and its repetition got `23505`
at once. The row was in no answer, and a crash lost it (`storage_duplicate_key_of_unconfirmed_row.py`).

**Cause.** Keys are checked against all appended entries. Only a successful write waited for the confirmation of those that it had read.

**Fix.** `WriteGuard::append` releases the write lock and waits for those entries before it returns `23505`, for inline and staged rows
alike. If they are not confirmed in time, it returns `57P03`. Its `40001` does not wait, because that error asserts nothing about the rows. A statement
that runs again under a table lock reads unconfirmed rows too, so its data and constraint errors wait in the same way.

**Cost.** A key violation waits for the writes in flight.

**Test.** `key_of_an_unconfirmed_row_is_not_reported_as_a_duplicate`.
