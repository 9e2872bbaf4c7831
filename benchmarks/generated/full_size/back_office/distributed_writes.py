"""Writes to several homes: an erasure, a rollup that stays on its homes, and changes of that rollup."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from datetime import timedelta

import numpy as np
import psycopg

from full_size.back_office import StepContext, time_statement
from full_size.grid import HISTORY_END

# The registry has no negative ids.
CUSTOMER_ID = -7
READINGS_PER_METER = 100
ERASURE_HOME_COUNTS = (3, 20)
COMPARED_HOME_COUNT = 8
RECENT_READINGS = (
    f"readings WHERE read_at >= '{HISTORY_END - timedelta(weeks=4)}' "
    f"AND read_at < '{HISTORY_END}'"
)
ROLLUP_COLUMNS = (
    "meter_id, read_at::date AS day, sum(energy_kwh) AS energy_kwh, "
    "count(*) AS reading_count"
)
ROLLUP_QUERY = (
    f"SELECT cutwise_node, {ROLLUP_COLUMNS} FROM {RECENT_READINGS} GROUP BY 1, 2, 3"
)
ROLLUP_TABLE = "back_office_daily"


def run_erasure(
    context: StepContext, connection: psycopg.Connection, home_count: int
) -> None:
    """Adds a customer with a meter on each of `home_count` homes, and erases it."""
    grid = context.grid
    random = grid.create_random(home_count)
    homes = random.permutation(grid.names)[:home_count]
    # Unused ids between the used ones, so that no segment's bounds exclude them.
    meter_ids = random.choice(
        np.setdiff1d(grid.meters.ids + 1, grid.meters.ids), len(homes), replace=False
    )
    readings = ", ".join(
        f"('{home}', {meter_id}, '{HISTORY_END + timedelta(hours=hour)}', 1, 230, 0)"
        for home, meter_id in zip(homes, meter_ids, strict=True)
        for hour in range(READINGS_PER_METER)
    )
    registry_home = grid.names[grid.homes["meter_registry"]]
    registrations = ", ".join(
        f"('{registry_home}', {meter_id}, {CUSTOMER_ID}, 'erased', 0)"
        for meter_id in meter_ids
    )
    customer_rows = f"meter_registry WHERE customer_id = {CUSTOMER_ID}"
    meter_rows = f"readings WHERE meter_id IN ({', '.join(map(str, meter_ids))})"
    row_count = len(homes) * READINGS_PER_METER
    try:
        connection.execute(
            "INSERT INTO meter_registry (cutwise_node, meter_id, customer_id, model, postcode) "
            f"VALUES {registrations}"
        )
        cursor, seconds = time_statement(
            connection,
            "INSERT INTO readings (cutwise_node, meter_id, read_at, energy_kwh, voltage, quality) "
            f"VALUES {readings}",
        )
        context.record_result(
            f"insert_on_{len(homes)}_homes", seconds, cursor.rowcount == row_count
        )
        cursor, seconds = time_statement(
            connection,
            f"DELETE FROM readings WHERE meter_id IN (SELECT meter_id FROM {customer_rows})",
        )
        remaining, query_seconds = time_statement(
            connection, f"SELECT count(*) FROM {meter_rows}"
        )
        context.record_result(
            f"erasure_on_{len(homes)}_homes",
            seconds,
            (cursor.rowcount, remaining.fetchall()) == (row_count, [(0,)]),
            f"counting those meters' rows takes {query_seconds:.2f} s",
        )
    finally:
        connection.execute(f"DELETE FROM {meter_rows}")
        connection.execute(f"DELETE FROM {customer_rows}")


def time_local_rollups(context: StepContext, home_count: int) -> float:
    """Returns the longest time of the `home_count` largest homes, which each roll up their own rows at once."""
    statement = f"INSERT INTO {ROLLUP_TABLE} SELECT {ROLLUP_COLUMNS} FROM {RECENT_READINGS} GROUP BY 1, 2"

    def connect_to_home(node: int) -> psycopg.Connection:
        connection = context.cluster.connect_to_node(context.grid.names[node])
        stack.enter_context(connection).execute("SET cutwise.scope = 'local'")
        return connection

    nodes = np.argsort(context.grid.row_counts)[-home_count:]
    with ExitStack() as stack, ThreadPoolExecutor(len(nodes)) as threads:
        connections = list(threads.map(connect_to_home, nodes))
        return max(
            threads.map(lambda each: time_statement(each, statement)[1], connections)
        )


def run_rollup(context: StepContext, connection: psycopg.Connection) -> None:
    expected_counts = connection.execute(
        f"SELECT cutwise_node, count(*) FROM {RECENT_READINGS} GROUP BY 1 ORDER BY 1"
    ).fetchall()

    def has_counts(factor: int) -> bool:
        """Whether each home's rollup counts each of its readings `factor` times."""
        counts = connection.execute(
            f"SELECT cutwise_node, sum(reading_count) FROM {ROLLUP_TABLE} GROUP BY 1 ORDER BY 1"
        ).fetchall()
        return counts == [
            (home, factor * count) for home, count in expected_counts if factor
        ]

    def run_checked(name: str, statement: str, factor: int, details: str = "") -> None:
        cursor, seconds = time_statement(connection, statement)
        context.record_result(
            name, seconds, has_counts(factor), f"{cursor.statusmessage}{details}"
        )

    run_checked("create_table_as", f"CREATE TABLE {ROLLUP_TABLE} AS {ROLLUP_QUERY}", 1)
    run_checked(
        "update_on_all_homes",
        f"UPDATE {ROLLUP_TABLE} SET reading_count = 2 * reading_count",
        2,
    )
    local_seconds = time_local_rollups(context, COMPARED_HOME_COUNT)
    run_checked("truncate", f"TRUNCATE {ROLLUP_TABLE}", 0)
    run_checked(
        "insert_select",
        f"INSERT INTO {ROLLUP_TABLE} (cutwise_node, meter_id, day, energy_kwh, reading_count) {ROLLUP_QUERY}",
        1,
        f"; the slowest of the {COMPARED_HOME_COUNT} largest homes takes {local_seconds:.2f} s by itself",
    )
    connection.execute(f"TRUNCATE {ROLLUP_TABLE}")
    seconds = time_local_rollups(context, len(context.grid.names))
    context.record_result("one_client_on_each_home", seconds, has_counts(1))


def run_step(context: StepContext) -> None:
    with context.connect_to_control_centre() as connection:
        for home_count in ERASURE_HOME_COUNTS:
            run_erasure(context, connection, home_count)
        try:
            run_rollup(context, connection)
        finally:
            connection.execute(f"DROP TABLE IF EXISTS {ROLLUP_TABLE}")
