"""Repeats one query on another thread, to measure how a concurrent change delays it."""

import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass, field

from full_size.back_office import StepContext, time_statement

# The change may still be spreading when its statement returns.
SETTLING_SECONDS = 1


@dataclass
class QueryTimes:
    seconds: list[float] = field(default_factory=list)
    is_exact: bool = True


@contextmanager
def repeat_query(context: StepContext, name: str, query: str) -> Iterator[None]:
    """Records the slowest run of `query`, whose answer must not change, at the last control centre."""
    grid, times, is_stopped = context.grid, QueryTimes(), threading.Event()
    node = grid.names[grid.control_centres[-1]]
    with context.cluster.connect_to_node(node) as connection:
        expected = connection.execute(query).fetchall()
        _, idle_seconds = time_statement(connection, query)

        def run_queries() -> None:
            while not is_stopped.is_set():
                cursor, seconds = time_statement(connection, query)
                times.seconds.append(seconds)
                times.is_exact &= cursor.fetchall() == expected

        with ThreadPoolExecutor(1) as pool:
            task = pool.submit(run_queries)
            try:
                yield
                time.sleep(SETTLING_SECONDS)
            finally:
                is_stopped.set()
            task.result()
    details = f"{len(times.seconds)} queries; {idle_seconds:.2f} s before"
    context.record_result(name, max(times.seconds), times.is_exact, details)
