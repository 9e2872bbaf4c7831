# writes-16: updates of one expired row stopped the expiry of its fragment

Found by the independent writes tester, a model (`writes_update_blocks_expiry.py`). Each pass ended with a serialization failure.

**Cause.** The deletion waited for the voters between its read and its commit, and was not retried after a conflict.

**Fix.** After a conflict it runs again under the table's deletion lock, as a client's statement does. It keeps its cutoff time, for which the
voters have already confirmed the retention, so it never holds the lock while it waits for them.

**Test.** `updates_of_an_expired_row_do_not_postpone_expiry`.

**Cost.** After a conflict, clients' deletions and updates of that table wait for the expiry.
