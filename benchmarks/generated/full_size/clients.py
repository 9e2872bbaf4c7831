"""Submits statements on a schedule from several processes, and appends each outcome to a file."""

import contextlib
import json
import math
import multiprocessing
import select
import signal
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import Future, ThreadPoolExecutor
from ctypes import c_double
from dataclasses import replace
from pathlib import Path

import psycopg
from cluster import Cluster
from measure import Measurement, add_log_entry, check_result, submit_query
from reference import Record

from full_size.queries import CLASS_TITLES

# Statements in the order of their offset_seconds. An entry without sql only opens a connection.
Schedule = Callable[[], Iterable[Record]]

MAX_THREAD_COUNT = 4096
# A statement takes its connection this long before its scheduled instant.
CONNECTION_LEAD_SECONDS = 0.5
OMITTED_FIELDS = (
    "expected",
    "expected_digest",
    "ordered",
    "tolerance",
    "required_nodes",
)
RETRY_DELAY_SECONDS = 2
PANEL_CHECK_DELAY_SECONDS = 2
# A statement that is submitted later than this records its delay.
MAX_CLIENT_DELAY_SECONDS = 0.02
# A write with another SQLSTATE changed nothing. None is a lost connection.
UNKNOWN_OUTCOMES = ("40003", "None")


def append_measurement(path: Path, measurement: Measurement) -> None:
    """One write in append mode, so that processes can share `path`."""
    omitted = set(OMITTED_FIELDS)
    if (
        measurement.query["class"] not in CLASS_TITLES
        and measurement.outcome != "WRONG"
    ):
        omitted.add("sql")
    query = {
        name: value for name, value in measurement.query.items() if name not in omitted
    }
    default = Measurement({}, "", -1)
    record = {
        name: value
        for name, value in vars(replace(measurement, query=query)).items()
        if value is not getattr(default, name)
    }
    with path.open("ab", buffering=0) as file:
        file.write(json.dumps(record, default=str).encode() + b"\n")


def read_measurements(path: Path) -> list[Measurement]:
    """Ignores an incomplete last line."""
    lines = path.read_text().split("\n")[:-1] if path.exists() else []
    return [Measurement(**json.loads(line)) for line in lines]


def check_selection(
    query: Record, cursor: psycopg.Cursor, seconds: float
) -> Measurement:
    """The rows of each home that the answer names must be complete. The record lists the other homes."""
    homes = {row[0] for row in cursor.fetchall()}
    if homes:
        cursor.scroll(0, mode="absolute")
    query["omitted_nodes"] = sorted({row[0] for row in query["expected"]} - homes)
    expected = [row for row in query["expected"] if row[0] in homes]
    return check_result(query | {"expected": expected}, cursor, seconds)


def is_idle(connection: psycopg.Connection) -> bool:
    """A connection to a node that has stopped is readable."""
    poller = select.poll()
    poller.register(connection.fileno(), select.POLLIN)
    return not poller.poll(0)


class Client:
    """Gives every statement a connection of its own, so that none waits for an earlier one."""

    def __init__(
        self,
        cluster: Cluster,
        output_path: Path,
        start_time: float,
        describe: Callable[[Measurement], Record],
    ) -> None:
        """`describe` returns further fields for the record of a finished statement."""
        self.cluster, self.output_path, self.start_time = (
            cluster,
            output_path,
            start_time,
        )
        self.describe = describe
        self.idle_connections: dict[str, list[psycopg.Connection]] = defaultdict(list)
        self.deferred_checks: list[Callable[[], None]] = []

    def acquire_connection(self, node: str) -> psycopg.Connection:
        with contextlib.suppress(IndexError):
            while not is_idle(connection := self.idle_connections[node].pop()):
                connection.close()
            return connection
        return self.open_connection(node)

    def open_connection(self, node: str) -> psycopg.Connection:
        connection = self.cluster.connect_to_node(node)
        connection.prepare_threshold = None
        return connection

    def add_idle_connection(self, request: Record) -> None:
        with contextlib.suppress(psycopg.Error):
            self.idle_connections[request["node"]].append(
                self.open_connection(request["node"])
            )

    def submit_statement(
        self, query: Record
    ) -> tuple[psycopg.Cursor | psycopg.Error, Measurement]:
        """The measurement has no outcome yet."""
        scheduled_time = self.start_time + query["offset_seconds"]
        try:
            connection = self.acquire_connection(query["node"])
        except psycopg.Error as error:
            failure = psycopg.errors.SqlclientUnableToEstablishSqlconnection(str(error))
            return failure, Measurement(
                query, "", max(0, time.monotonic() - scheduled_time)
            )
        if (delay := time.monotonic() - scheduled_time) > MAX_CLIENT_DELAY_SECONDS:
            query["client_delay_seconds"] = delay
        result, seconds = submit_query(connection, query, scheduled_time)
        measurement = Measurement(query, "", seconds)
        if query["class"] in CLASS_TITLES:
            query["query_id"] = add_log_entry(connection, measurement)
        if not connection.closed:
            self.idle_connections[query["node"]].append(connection)
        return result, measurement

    def run_statement(self, query: Record) -> None:
        result, entry = self.submit_statement(query)
        while (
            isinstance(result, psycopg.Error)
            and not str(result.sqlstate).startswith(UNKNOWN_OUTCOMES)
            and entry.elapsed_seconds < query.get("retry_seconds", 0)
        ):
            time.sleep(RETRY_DELAY_SECONDS)
            result, entry = self.submit_statement(query)

        def record_outcome() -> None:
            if query["class"] == "selected" and isinstance(result, psycopg.Cursor):
                measurement = check_selection(query, result, entry.elapsed_seconds)
            else:
                measurement = check_result(query, result, entry.elapsed_seconds)
            measurement.rounds, measurement.attempt_count = (
                entry.rounds,
                entry.attempt_count,
            )
            measurement.query = query | self.describe(measurement)
            nodes = measurement.query.get("omitted_readable_nodes")
            if nodes and measurement.outcome == "exact":
                measurement.outcome = f"OMITS the readable homes {', '.join(nodes)}"
            append_measurement(self.output_path, measurement)

        # Checking a large result, or many at once, holds the interpreter's lock, which would delay other statements.
        if "expected_digest" in query:
            self.deferred_checks.append(record_outcome)
            return
        if query["class"] == "panel":
            time.sleep(max(0, PANEL_CHECK_DELAY_SECONDS - entry.elapsed_seconds))
        record_outcome()

    def run_schedule(self, schedule: Schedule, stop_time: c_double) -> None:
        """Submits every statement that is scheduled before `stop_time`, however late."""
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        threading.stack_size(512 << 10)
        errors: list[BaseException] = []

        def collect_error(future: Future[None]) -> None:
            errors.extend(filter(None, [future.exception()]))

        with ThreadPoolExecutor(MAX_THREAD_COUNT) as threads:
            for query in schedule():
                lead_seconds = query.pop("lead_seconds", CONNECTION_LEAD_SECONDS)
                scheduled_time = self.start_time + query["offset_seconds"]
                time.sleep(max(0, scheduled_time - lead_seconds - time.monotonic()))
                if scheduled_time > stop_time.value:
                    break
                task = (
                    self.run_statement if "sql" in query else self.add_idle_connection
                )
                threads.submit(task, query).add_done_callback(collect_error)
        for check in self.deferred_checks:
            check()
        if errors:
            raise errors[0]


@contextlib.contextmanager
def run_clients(
    client: Client, schedules: Iterable[Schedule], is_finite: bool
) -> Iterator[None]:
    """Runs each schedule in a process. On exit, waits for the end of finite schedules, and stops others."""
    context = multiprocessing.get_context("fork")
    stop_time = context.RawValue(c_double, math.inf)
    processes = [
        context.Process(
            target=client.run_schedule, args=(schedule, stop_time), daemon=True
        )
        for schedule in schedules
    ]
    for process in processes:
        process.start()
    yield
    if not is_finite:
        stop_time.value = time.monotonic()
    for process in processes:
        process.join()
        if process.exitcode:
            raise SystemExit(f"a client process exited with status {process.exitcode}")
