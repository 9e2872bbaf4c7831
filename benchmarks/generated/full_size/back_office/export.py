"""An export of the latest readings, in any order."""

import math
import tempfile
import time
from datetime import timedelta

import duckdb

from full_size.back_office import StepContext
from full_size.grid import HISTORY_END

# An export of this size takes about 40 s over the links of a control centre.
VALUE_COUNT = 50_000_000


def format_recent_readings(context: StepContext, hours_per_value: float) -> str:
    """Selects the hours in which all meters yield about VALUE_COUNT values."""
    hours = math.ceil(VALUE_COUNT * hours_per_value / len(context.grid.meters.ids))
    start_time = HISTORY_END - timedelta(hours=hours)
    return f"readings WHERE read_at >= '{start_time}' AND read_at < '{HISTORY_END}'"


def time_export(context: StepContext, query: str, is_ordered: bool) -> None:
    """`query` has the columns meter_id, read_at and energy_kwh, and `is_ordered` by the first two."""
    totals = (
        "SELECT count(*), sum(meter_id % 1009 * energy_kwh), count(DISTINCT read_at)"
    )
    with (
        context.connect_to_control_centre() as connection,
        tempfile.NamedTemporaryFile() as file,
    ):
        start_time = time.monotonic()
        statement = f"COPY ({query}) TO STDOUT (FORMAT csv, HEADER)"
        with connection.cursor().copy(statement) as copy:
            file.write(copy.read())
            first_row_seconds = time.monotonic() - start_time
            file.writelines(copy)
        seconds = time.monotonic() - start_time
        file.flush()
        record = connection.execute(
            "SELECT is_export, received_bytes, attempt_count FROM cutwise.queries "
            "WHERE pid = pg_backend_pid() ORDER BY id DESC LIMIT 1"
        ).fetchall()[0]
        expected = connection.execute(f"{totals} FROM ({query}) AS exported").fetchall()
        with duckdb.connect() as oracle:
            oracle.execute(
                f"CREATE TABLE exported AS FROM read_csv('{file.name}', header = true, "
                "types = {'energy_kwh': 'DECIMAL(18, 3)'})"
            )
            is_exact = oracle.execute(f"{totals} FROM exported").fetchall() == expected
            inversions = oracle.execute(
                "SELECT 1 FROM exported "
                "QUALIFY (meter_id, read_at) < lag((meter_id, read_at)) OVER (ORDER BY rowid) "
                "AND rowid > 0 LIMIT 1"
            ).fetchall()
    context.record_result(
        "ordered" if is_ordered else "unordered",
        seconds,
        is_exact and not (is_ordered and inversions),
        f"{expected[0][0]} rows, the first after {first_row_seconds:.1f} s; "
        f"is_export {record[0]}, {record[1]} bytes, {record[2]} attempts",
    )


def run_step(context: StepContext) -> None:
    readings = format_recent_readings(context, 1 / 5)
    time_export(context, f"SELECT * FROM {readings}", is_ordered=False)
