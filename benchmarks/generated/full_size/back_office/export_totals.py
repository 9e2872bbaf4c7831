"""An export of daily totals for billing, which the coordinator merges and sorts."""

from full_size.back_office import StepContext
from full_size.back_office.export import format_recent_readings, time_export


def run_step(context: StepContext) -> None:
    time_export(
        context,
        "SELECT meter_id, time_bucket('1 day', read_at) AS read_at, sum(energy_kwh) AS energy_kwh, "
        f"count(*) FROM {format_recent_readings(context, 24 / 4)} GROUP BY 1, 2 ORDER BY 1, 2",
        is_ordered=True,
    )
