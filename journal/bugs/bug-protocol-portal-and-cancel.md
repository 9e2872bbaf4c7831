# Bind signals a session, a transfer ignores cancellation, and an early Parse of FETCH fails

**Found by:** An independent protocol tester, a model, on running nodes.

**Symptom:** `Bind` and `Close` of `SELECT pg_terminate_backend(pid)` ended that session. All 100 MB of a result followed
a cancellation at its first row. `Parse` of a `FETCH` before its `DECLARE` gave `34000`.

**Cause:** Every statement with the syntax of a query ran ahead of its `Execute`, to take its snapshot. `send_rows`
checked no interruption. A description needed the cursor's columns.

**Fix:** Only a statement that binds to a plain query runs ahead. The writer checks for an interruption between chunks of
whole messages, for `COPY TO` too. A resumed portal restarts `statement_timeout`. An interrupted `FETCH` closes its
cursor, which would otherwise skip the unsent rows. An early `FETCH` gets its columns at `Bind`.

**Cost:** A query that signals sessions takes its snapshot at `Execute`. A result whose statement has committed a change
is still sent whole, because an error would deny the commit.

**Test:** `test_bind_without_execute_signals_no_session`, the two tests of transfers, and the case "FETCH is prepared
before its cursor" in `tests/clients/test_protocol.py`. Each failed on the binary of 45eb5fb.
