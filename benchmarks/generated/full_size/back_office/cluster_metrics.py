"""The health of all nodes, from a control centre."""

from full_size.back_office import StepContext, time_statement

QUERY = (
    "SELECT count(release), count(available_disk_bytes), count(clock_offset_ms), "
    "max(abs(clock_offset_ms)), max(clock_error_ms) FROM cutwise.cluster_metrics"
)


def run_step(context: StepContext) -> None:
    with context.connect_to_control_centre() as connection:
        cursor, seconds = time_statement(connection, QUERY)
        *counts, offset_ms, error_ms = cursor.fetchall()[0]
    context.record_result(
        "read_table",
        seconds,
        set(counts) == {len(context.grid.names)},
        f"largest clock offset {offset_ms} ms, largest error bound {error_ms} ms",
    )
