"""DuckDB on one thread, over all rows."""

import threading
import time
from pathlib import Path
from typing import Any, NamedTuple

import duckdb


class TimedRows(NamedTuple):
    rows: list[tuple[Any, ...]]
    cpu_seconds: float


class Oracle:
    def __init__(self, path: Path, memory_mib: int, timeout_seconds: float) -> None:
        self.connection = duckdb.connect(
            path,
            read_only=True,
            config={
                "threads": 1,
                "memory_limit": f"{memory_mib}MiB",
                "temp_directory": "",
            },
        )
        self.connection.execute("SET enable_progress_bar = false")
        self.timeout_seconds = timeout_seconds

    def run_query(
        self, sql: str, timeout_seconds: float | None = None
    ) -> TimedRows | None:
        """Returns None after a timeout, an overflow or memory exhaustion.

        Time is CPU time, so other load on the machine changes no reference time.
        """
        result = self.time_query(sql, timeout_seconds)
        if result is None or "LEFT JOIN" not in sql.upper():
            return result
        # If statistics show that the right side of a left join is empty, DuckDB 2.0.1 drops
        # a LIMIT above the join, and EXISTS is then false.
        self.connection.execute("SET disabled_optimizers = 'statistics_propagation'")
        try:
            checked = self.time_query(sql, None)
        finally:
            self.connection.execute("RESET disabled_optimizers")
        return checked and TimedRows(checked.rows, result.cpu_seconds)

    def time_query(self, sql: str, timeout_seconds: float | None) -> TimedRows | None:
        start_time = time.process_time()
        deadline = start_time + (timeout_seconds or self.timeout_seconds)
        is_finished = threading.Event()

        def enforce_deadline() -> None:
            while not is_finished.wait(0.05):
                if time.process_time() > deadline:
                    self.connection.interrupt()

        watchdog = threading.Thread(target=enforce_deadline)
        watchdog.start()
        try:
            return TimedRows(
                self.connection.execute(sql).fetchall(),
                time.process_time() - start_time,
            )
        except (
            duckdb.InterruptException,
            duckdb.OutOfMemoryException,
            duckdb.OutOfRangeException,
            duckdb.ConversionException,
        ):
            return None
        finally:
            is_finished.set()
            watchdog.join()
