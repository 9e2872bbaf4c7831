"""Submits queries, checks their answers and records what they cost."""

import contextlib
import math
import re
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any

import psycopg
from answers import Rows, encode_rows, is_expected_answer
from cluster import Cluster
from psycopg.rows import dict_row
from reference import Record

MAX_WRONG_ROW_COUNT = 100
TRACE_FUNCTIONS = ("summary", "phases", "path", "steps")
# The answer of an open window is checked when all concurrent writes have ended.
UNCHECKED_OUTCOME = "unchecked"
LOG_ENTRY_QUERY = "SELECT id, rounds, attempt_count FROM cutwise.queries WHERE NOT is_running AND pid = pg_backend_pid() ORDER BY started_at DESC LIMIT 1"


@dataclass
class Measurement:
    query: Record
    # "exact", "WRONG", UNCHECKED_OUTCOME, or an error's SQLSTATE and message.
    outcome: str
    elapsed_seconds: float
    busiest_node: str = ""
    cpu_seconds: float = math.nan
    rounds: float = math.nan
    attempt_count: int = 0
    predicted_seconds: float = math.nan
    bound_rounds: float = math.nan
    # The latency of the shape's later run or, in the phase "forms", of its fastest form.
    comparison_seconds: float = math.nan
    plan: str = ""
    # The first rows of a wrong answer.
    wrong_rows: list[list[Any]] | None = None
    unchecked_rows: list[list[Any]] | None = None
    # The rows of each of TRACE_FUNCTIONS.
    trace: dict[str, list[Record]] | None = None

    def get_latency(self) -> float:
        """A refusal, a timeout or a wrong answer is an infinite wait."""
        return self.elapsed_seconds if self.outcome == "exact" else math.inf

    def get_ratio(self) -> float:
        """For a bundle without reference times, this is the latency in seconds."""
        return self.get_latency() / float(self.query.get("reference_seconds", 1))


def submit_query(
    connection: psycopg.Connection, query: Record, scheduled_time: float
) -> tuple[psycopg.Cursor | psycopg.Error, float]:
    """Returns the result, and the seconds from `scheduled_time` until its last row arrived.

    The query's update is submitted first, and is not timed.
    """
    time.sleep(max(0, scheduled_time - time.monotonic()))
    try:
        if "update" in query:
            start_time = time.monotonic()
            connection.execute(query["update"])
            scheduled_time += time.monotonic() - start_time
        return connection.execute(query["sql"]), time.monotonic() - scheduled_time
    except psycopg.Error as error:
        return error, time.monotonic() - scheduled_time


def check_result(
    query: Record, result: psycopg.Cursor | psycopg.Error, seconds: float
) -> Measurement:
    if isinstance(result, psycopg.Error):
        return Measurement(query, format_error(result), seconds)
    return check_rows(query, result.fetchall() if result.description else [], seconds)


def format_error(error: psycopg.Error) -> str:
    return f"{error.sqlstate}: {error}"


def check_rows(query: Record, rows: Rows, seconds: float) -> Measurement:
    if query.get("has_open_window"):
        return Measurement(
            query, UNCHECKED_OUTCOME, seconds, unchecked_rows=encode_rows(rows)
        )
    if is_expected_answer(query, rows):
        return Measurement(query, "exact", seconds)
    wrong_rows = encode_rows(rows[:MAX_WRONG_ROW_COUNT])
    return Measurement(query, "WRONG", seconds, wrong_rows=wrong_rows)


def fetch_plan(connection: psycopg.Connection, command: str, query: Record) -> str:
    try:
        return "\n".join(
            row[0] for row in connection.execute(f"{command} {query['sql']}")
        )
    except psycopg.Error as error:
        return f"{command} failed: {error}"


def find_number(pattern: str, text: str) -> float:
    match = re.search(pattern, text)
    return float(match[1]) if match else math.nan


def fetch_trace(
    connection: psycopg.Connection, query_id: int
) -> dict[str, list[Record]] | None:
    """Returns None if the node has discarded the trace, or if its release records none."""
    cursor = connection.cursor(row_factory=dict_row)
    try:
        return {
            name: cursor.execute(
                f"SELECT * FROM cutwise.trace_{name}({query_id})"
            ).fetchall()
            for name in TRACE_FUNCTIONS
        }
    except psycopg.Error:
        return None


def add_log_entry(
    connection: psycopg.Connection, measurement: Measurement
) -> int | None:
    """Reads the rounds and attempts of the latest query of `connection`, and returns its id."""
    with contextlib.suppress(psycopg.Error):
        if row := connection.execute(LOG_ENTRY_QUERY).fetchone():
            query_id, measurement.rounds, measurement.attempt_count = row
            return int(query_id)
    return None


def measure_alone(
    cluster: Cluster, query: Record, reads_trace: bool = False
) -> Measurement:
    with cluster.open_session(query) as connection:
        start_cpu = cluster.read_cpu_seconds()
        result = submit_query(connection, query, time.monotonic())
        usage = [
            (seconds - start_cpu[node], node)
            for node, seconds in cluster.read_cpu_seconds().items()
            if node in start_cpu
        ]
        measurement = check_result(query, *result)
        measurement.cpu_seconds, measurement.busiest_node = max(
            usage, default=(math.nan, "")
        )
        query_id = add_log_entry(connection, measurement)
        if reads_trace and query_id is not None:
            measurement.trace = fetch_trace(connection, query_id)
    return measurement


def add_prediction(cluster: Cluster, measurement: Measurement) -> None:
    """EXPLAIN may gather statistics and build indexes, so it must follow all measurements."""
    with cluster.open_session(measurement.query) as connection:
        measurement.plan = fetch_plan(connection, "EXPLAIN", measurement.query)
    measurement.predicted_seconds = (
        find_number(r"([\d.]+) ms with CPU time", measurement.plan) / 1000
    )
    measurement.bound_rounds = find_number(r"Lower bound: ([\d.]+)", measurement.plan)


def measure_schedule(
    cluster: Cluster, queries: list[Record], offsets: list[float]
) -> list[Measurement]:
    """Submits each query at its offset in seconds, whether or not the earlier ones have finished."""
    with (
        contextlib.ExitStack() as stack,
        ThreadPoolExecutor(max(1, len(queries))) as threads,
    ):
        connections = [
            stack.enter_context(cluster.open_session(query)) for query in queries
        ]
        start_time = time.monotonic() + 0.1
        results = list(
            threads.map(
                submit_query,
                connections,
                queries,
                [start_time + offset for offset in offsets],
            )
        )
        return [
            check_result(query, *result)
            for query, result in zip(queries, results, strict=True)
        ]


def fetch_uncached_plan(cluster: Cluster, command: str, query: Record) -> str:
    with cluster.open_session(query) as connection:
        # Otherwise an exact repeat shows only cache hits. Older releases lack the setting.
        with contextlib.suppress(psycopg.Error):
            connection.execute("SET cutwise.content_cache = off")
        return fetch_plan(connection, command, query)
