"""Each module of this package is one step of the back_office scenario.

A step defines `run_step(context: StepContext) -> None`. It records each time together with
the check of its result, and leaves the workload's tables as they were.
"""

import importlib
import pkgutil
import time
from dataclasses import dataclass
from pathlib import Path

import psycopg
from cluster import Cluster
from measure import Measurement

from full_size.clients import append_measurement
from full_size.grid import Grid

SCENARIO_NAME = "back_office"
STEP_NAMES = [module.name for module in pkgutil.iter_modules(__path__)]


@dataclass
class StepContext:
    cluster: Cluster
    grid: Grid
    step_name: str
    output_path: Path
    binary: Path

    def connect_to_control_centre(self) -> psycopg.Connection:
        return self.cluster.connect_to_node(
            self.grid.names[self.grid.control_centres[0]]
        )

    def record_result(
        self, name: str, seconds: float, is_exact: bool, details: str = ""
    ) -> None:
        self.record_outcome(name, seconds, "exact" if is_exact else "WRONG", details)

    def record_outcome(
        self, name: str, seconds: float, outcome: str, details: str = ""
    ) -> None:
        query = {"class": self.step_name, "shape": name, "details": details}
        append_measurement(self.output_path, Measurement(query, outcome, seconds))
        print(
            f"{self.step_name:20}{name:32}{seconds:7.2f} s  {outcome[:300]}  {details}",
            flush=True,
        )


def time_statement(
    connection: psycopg.Connection, statement: str
) -> tuple[psycopg.Cursor, float]:
    """Returns the result and the elapsed seconds."""
    start_time = time.monotonic()
    return connection.execute(statement), time.monotonic() - start_time


def run_steps(
    cluster: Cluster,
    grid: Grid,
    output_path: Path,
    selected_names: list[str] | None,
    binary: Path,
) -> None:
    """Runs all steps if `selected_names` has none of STEP_NAMES."""
    for name in [
        name for name in STEP_NAMES if name in (selected_names or [])
    ] or STEP_NAMES:
        context = StepContext(cluster, grid, name, output_path, binary)
        start_time = time.monotonic()
        try:
            importlib.import_module(f"{__name__}.{name}").run_step(context)
        except psycopg.Error as error:
            context.record_outcome(
                "error", time.monotonic() - start_time, f"{error.sqlstate}: {error}"
            )
