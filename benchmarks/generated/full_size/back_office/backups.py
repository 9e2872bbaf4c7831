"""A first backup, a later one, and restores. A table of recent readings stands for the grid, whose rows would take days."""

import subprocess
import tempfile
import time
from datetime import timedelta

import psycopg

from full_size.back_office import StepContext, time_statement
from full_size.grid import HISTORY_END

TABLE = "back_office_saved"
# About 2,000 rows for each node.
SAVED_ROWS = (
    "SELECT cutwise_node, meter_id, read_at, energy_kwh, voltage, quality FROM readings "
    f"WHERE read_at >= '{HISTORY_END - timedelta(hours=1)}' AND read_at < '{HISTORY_END}'"
)
SUMMARY = (
    f"SELECT cutwise_node, count(*), sum(meter_id), sum(energy_kwh), sum(voltage) FROM {TABLE} "
    "GROUP BY 1 ORDER BY 1"
)


def run_command(context: StepContext, *arguments: str) -> tuple[str, float]:
    """Returns the last line of the output, and the elapsed seconds."""
    cluster = context.cluster
    environment = {
        "CUTWISE_DSN": cluster.nodes[
            context.grid.names[context.grid.control_centres[0]]
        ]["dsn"]
    }
    if cluster.ca_path.exists():
        environment["PGSSLROOTCERT"] = str(cluster.ca_path)
    start_time = time.monotonic()
    result = subprocess.run(
        [context.binary, *arguments, "--retry-seconds=10"],
        env=environment,
        capture_output=True,
        text=True,
        check=False,
    )
    output = result.stderr if result.returncode else result.stdout
    return output.strip().split("\n")[-1], time.monotonic() - start_time


def time_digests(context: StepContext, connection: psycopg.Connection) -> None:
    """Every backup of `readings` begins with this query."""
    [(table_id,)] = connection.execute(
        "SELECT table_id FROM cutwise.definitions WHERE kind = 'table' AND name = 'readings'"
    )
    cursor, seconds = time_statement(
        connection,
        "SELECT cutwise_node, row_id / 262144, count(*), "
        "sum(cutwise_row_hash(column_0, column_1, column_2, column_3, column_4))::text, max(row_id) "
        f"FROM cutwise.stored_rows({table_id}) GROUP BY 1, 2",
    )
    rows = cursor.fetchall()
    is_exact = {row[0] for row in rows} == set(context.grid.names)
    context.record_result(
        "digests_of_all_readings",
        seconds,
        is_exact,
        f"{sum(row[2] for row in rows)} rows in {len(rows)} ranges",
    )


def run_transfers(
    context: StepContext, connection: psycopg.Connection, directory: str
) -> None:
    home = context.grid.names[-1]
    row_count = connection.execute(f"CREATE TABLE {TABLE} AS {SAVED_ROWS}").rowcount
    output, seconds = run_command(
        context, "backup", f"--only-tables={TABLE}", directory
    )
    context.record_result(
        "first_backup", seconds, f"fetched {row_count} rows" in output, output
    )
    connection.execute(
        f"DELETE FROM {TABLE} WHERE cutwise_node = '{home}' AND meter_id % 2 = 0"
    )
    row_count = connection.execute(
        f"INSERT INTO {TABLE} (cutwise_node, meter_id, read_at, energy_kwh, voltage, quality) {SAVED_ROWS} AND meter_id % 100 = 0"
    ).rowcount
    expected = connection.execute(SUMMARY).fetchall()
    output, seconds = run_command(
        context, "backup", f"--only-tables={TABLE}", directory
    )
    context.record_result(
        "later_backup", seconds, f"fetched {row_count} rows" in output, output
    )
    for name, statement, option in [
        (
            "restore_one_home",
            f"DELETE FROM {TABLE} WHERE cutwise_node = '{home}'",
            f"--node={home}",
        ),
        ("restore_table", f"DROP TABLE {TABLE}", f"--table={TABLE}"),
    ]:
        connection.execute(statement)
        output, seconds = run_command(context, "restore", option, directory)
        context.record_result(
            name, seconds, connection.execute(SUMMARY).fetchall() == expected, output
        )


def run_step(context: StepContext) -> None:
    with (
        context.connect_to_control_centre() as connection,
        tempfile.TemporaryDirectory() as directory,
    ):
        time_digests(context, connection)
        try:
            run_transfers(context, connection, directory)
        finally:
            connection.execute(f"DROP TABLE IF EXISTS {TABLE}")
