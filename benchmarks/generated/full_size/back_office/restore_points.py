"""A transaction's snapshot, a restore point, and the manual's procedure that undoes a DELETE."""

import time
from datetime import timedelta

import psycopg

from full_size.back_office import StepContext, time_statement
from full_size.grid import HISTORY_END

NAME = "back_office"
TABLE, DELETED_TABLE = "back_office_readings", "back_office_deleted"
COLUMNS = "cutwise_node, meter_id, read_at, energy_kwh, voltage, quality"
RECENT_READINGS = f"readings WHERE read_at >= '{HISTORY_END - timedelta(hours=24)}'"
# The background writes change this answer.
TOTALS = f"SELECT count(*), sum(energy_kwh) FROM {RECENT_READINGS}"
MISTAKE = "meter_id % 3 = 0"


def summarize_table(connection: psycopg.Connection, predicate: str) -> list[object]:
    return list(
        connection.execute(
            f"SELECT cutwise_node, count(*), sum(meter_id), sum(energy_kwh), sum(voltage) FROM {TABLE} "
            f"WHERE {predicate} GROUP BY 1 ORDER BY 1"
        )
    )


def run_transaction(context: StepContext, connection: psycopg.Connection) -> None:
    connection.execute(TOTALS)
    _, plain_seconds = time_statement(connection, TOTALS)
    connection.execute("BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY")
    first, first_seconds = time_statement(connection, TOTALS)
    time.sleep(1)
    second, second_seconds = time_statement(connection, TOTALS)
    connection.execute("COMMIT")
    is_exact = first.fetchall() == second.fetchall()
    details = f"{plain_seconds:.2f} s outside a transaction"
    context.record_result("first_repeatable_read", first_seconds, is_exact, details)
    context.record_result("second_repeatable_read", second_seconds, is_exact)


def run_undo(context: StepContext, connection: psycopg.Connection) -> None:
    connection.execute(
        f"CREATE TABLE {TABLE} AS SELECT {COLUMNS} FROM {RECENT_READINGS}"
    )
    expected = summarize_table(connection, "true")
    _, seconds = time_statement(
        connection, f"SELECT pg_create_restore_point('{NAME}', '1 hour')"
    )
    cursor, listing_seconds = time_statement(
        connection,
        "SELECT disk_bytes, cardinality(incomplete_nodes || single_copy_nodes) "
        f"FROM cutwise.restore_points WHERE name = '{NAME}'",
    )
    [(byte_count, unprotected_count)] = cursor.fetchall()
    context.record_result(
        "create_restore_point",
        seconds,
        unprotected_count == 0,
        f"{byte_count} bytes on all disks",
    )
    context.record_result(
        "list_restore_points", listing_seconds, unprotected_count == 0
    )
    deleted_count = connection.execute(f"DELETE FROM {TABLE} WHERE {MISTAKE}").rowcount
    connection.execute(f"INSERT INTO {TABLE} VALUES (0, '{HISTORY_END}', 1, 230, -1)")
    start_time = time.monotonic()
    connection.execute(
        f"BEGIN; SET TRANSACTION SNAPSHOT '{NAME}'; "
        f"CREATE TABLE {DELETED_TABLE} AS SELECT cutwise_node, * FROM {TABLE} WHERE {MISTAKE}; COMMIT"
    )
    connection.execute(
        f"INSERT INTO {TABLE} ({COLUMNS}) SELECT {COLUMNS} FROM {DELETED_TABLE} ON CONFLICT DO NOTHING"
    )
    seconds = time.monotonic() - start_time
    is_exact = (
        summarize_table(connection, "quality >= 0") == expected
        and len(summarize_table(connection, "quality < 0")) == 1
    )
    context.record_result("undo_delete", seconds, is_exact, f"{deleted_count} rows")


def run_step(context: StepContext) -> None:
    with context.connect_to_control_centre() as connection:
        run_transaction(context, connection)
        try:
            run_undo(context, connection)
        finally:
            connection.execute("ROLLBACK")
            connection.execute(
                f"SELECT pg_drop_restore_point(name) FROM cutwise.restore_points WHERE name = '{NAME}'"
            )
            connection.execute(f"DROP TABLE IF EXISTS {TABLE}, {DELETED_TABLE}")
