# A failed FETCH skips rows

**Found by:** An independent driver tester, a model, on running nodes.

**Symptom:** After `FETCH 39000` failed with `53200`, a `WITH HOLD` cursor ended after 1,000 of its 40,000 rows.

**Cause:** The position moved before the reservation of the rows, the check of their local times and the implicit commit,
each of which can fail.

**Fix:** Any failed statement moves the open cursors back to their positions at its start. As in PostgreSQL, a rollback does
not undo a `FETCH` that has succeeded.

**Cost:** Each statement copies the session's list of cursors, without their rows.

**Test:** `test_failed_fetch_skips_no_rows` in `tests/clients/test_protocol.py`.
