# Clients, logs and checkers

**Invariant:** The wire protocol behaves as PostgreSQL's does, and logs, dashboards and checkers report what happened.

## K78: The history checker excused too much

- **Found by:** A review of the written record, by a model.
- **Symptom:** The checker accepted an old role after a pause, an old view beside a partition, and a burst in which every query was refused.
- **Cause:** The first two excuses described K40 and K21, which are since fixed for those cases.
- **Fix:** All three are violations now.
- **Remaining:** `cleanup` is still read only after the restart of all nodes, because no node is idle under the load. A burst needs no
  refusal, since a fast machine may answer all of it.
- **Test:** The planted violations in `tests/history`. The three new cases failed with the old checker.
- **Cost:** None in the product.

## clients-15: a cancellation was lost

**Found by.** The independent clients tester, a model.

**Symptom.** A cancelled request of 90,000 insertions committed, and `statement_timeout` did not cover `Parse`.

**Cause.** Each statement replaced the cancellation token, and parsing did not await it.

**Fix.** The token is replaced when a request begins or after `Flush`. Parsing, binding, decoding and exports await it.
Sending a finished result is not interrupted, because its request has committed.

**Cost.** None.

**Test.** `requests::cancellation_between_two_statements_ends_their_request` in `crates/engine`, which failed before the
fix.

## clients-16: a duplicate key in `executemany` broke psycopg's connection

**Found by.** The independent clients tester, a model.

**Symptom.** 7 of 30 batches ended with an `OperationalError` without a SQLSTATE.

**Cause.** That of [writes-7](transactions.md#writes-7-a-request-of-several-statements-read-its-duplicate-keys): the error came at `Sync`, where psycopg mishandles
it.

**Fix.** That of writes-7.

**Cost.** That of writes-7.

**Test.** `key_checks::duplicate_key_fails_its_statement_in_a_request_of_several` in `crates/engine`, which failed
before the fix.

## clients-18: a session hung after two oversized `COPY` messages

**Found by.** The independent clients tester, a model.

**Symptom.** The next query got no reply.

**Cause.** The second message was an error that waited for `Sync`.

**Fix.** `CopyData` outside a `COPY` is ignored at any size.

**Cost.** None.

**Test.** `test_oversized_remainder_of_a_failed_copy_is_ignored` in `tests/operations/test_sessions.py`.

## clients-21: a malformed message got no `08P01`

**Found by.** The independent clients tester, a model.

**Symptom.** The connection closed without an error, or part of a query ran.

**Cause.** `pgwire` tolerates missing terminators and trailing bytes, and its errors were treated as I/O errors.

**Fix.** `is_well_formed` checks each message's fields. An unknown type ends the session with `08P01`.

**Cost.** None.

**Test.** `test_unknown_message_type_is_reported` in `tests/operations/test_sessions.py`.

## clients-4: a prepared `SELECT *` returned new columns under old names

**Found by.** The independent clients tester, a model.

**Symptom.** After a migration, values appeared under other columns.

**Cause.** Only type OIDs were compared.

**Fix.** Names and modifiers are compared too. A statement with parameters may lose a modifier, because an inferred
parameter has none. The error names the routine `RevalidateCachedQuery`, as in PostgreSQL.

**Cost.** None.

**Test.** `requests::prepared_statement_fails_if_a_result_column_has_another_name_or_modifier` in `crates/engine`, which
failed before the fix.

## clients-7: the log omitted `COPY`, `Parse` and `Sync`

**Found by.** The independent clients tester, a model.

**Symptom.** Their refusals and long durations left no line.

**Cause.** Only `try_command` logged.

**Fix.** Every step ends in `record_outcome`.

**Cost.** None.

**Test.** `test_log_has_refusals_of_parse_and_copy` in `tests/operations/test_sessions.py`.

## dashboard-1 to 7: the dashboard showed stale or incomplete data without saying so

**Found by.** The independent dashboard tester, a model, in Chromium.

**Symptom.** With its node stopped, the page showed the previous query's details under a new selection, and its warning
was out of view on a phone. A paused node looked live for 17 s. A missing plan, a truncated list of nodes and the two
kinds of link rate had no explanation, and one remedy contradicted its error.

**Cause.** Details and links were replaced only after a successful fetch, and the warning was a part of the header that
waited for the timeout of 15 s.

**Fix.** A selection shows what the list knows at once, with the reason for a missing plan. The warning is a fixed
banner that appears after 5 s. The colours still lag behind the rates, which a note says.

**Cost.** None.

**Test.** `test_dashboard_shows_the_mesh_and_a_query` in `tests/operations/test_dashboard.py`.

## A failed FETCH skips rows

**Found by:** An independent driver tester, a model, on running nodes.

**Symptom:** After `FETCH 39000` failed with `53200`, a `WITH HOLD` cursor ended after 1,000 of its 40,000 rows.

**Cause:** The position moved before the reservation of the rows, the check of their local times and the implicit commit,
each of which can fail.

**Fix:** Any failed statement moves the open cursors back to their positions at its start. As in PostgreSQL, a rollback does
not undo a `FETCH` that has succeeded.

**Cost:** Each statement copies the session's list of cursors, without their rows.

**Test:** `test_failed_fetch_skips_no_rows` in `tests/clients/test_protocol.py`.

## A cancelled upsert kept computing, and a portal outlived its rollback

- **Found by:** The independent protocol tester, a model.
- **Symptom:** An upsert of 200,000 rows still ran 20 s after its session had ended. A portal that ran `ROLLBACK TO` kept its name in use.
- **Cause:** The loop over the rows checked no cancellation. The running portal was not among those that the rollback closed.
- **Fix:** The loop checks for cancellation, and such a portal is dropped.
- **Cost:** None.
- **Tests:** `upsert::tests::cancellation_stops_the_updates`, and the case `ROLLBACK TO closes its own portal` in `tests/clients`. Both
  failed before the fixes.

## Flush before Sync disabled the retry of a statement

- **Found by:** The independent protocol tester, a model.
- **Symptom:** pg8000 got `40001` for 119 of 200 contended increments outside a block.
- **Cause:** A statement counted as the last of its transaction only if `Sync` was the very next message.
- **Fix:** Buffered `Flush` and `Close` messages are skipped. A `Sync` that arrives later is still not awaited, because a client may expect
  the statement to start without it.
- **Cost:** None.
- **Test:** `test_single_statement_is_retried_despite_a_step_before_sync` in `tests/clients`, which failed before the fix.

## Bind signals a session, a transfer ignores cancellation, and an early Parse of FETCH fails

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
