"""Submits statements on a schedule from several processes, and appends each outcome to a file."""

import asyncio
import contextlib
import gc
import json
import math
import multiprocessing
import signal
import time
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator
from ctypes import c_double
from dataclasses import replace
from functools import partial
from pathlib import Path

import psycopg
from answers import Rows
from cluster import Cluster
from measure import LOG_ENTRY_QUERY, Measurement, check_rows, format_error
from psycopg.pq.abc import PGresult
from reference import Record

from full_size.connection import Connection, load_rows, open_connection
from full_size.open_windows import append_written_rows
from full_size.queries import CLASS_TITLES

# Statements in the order of their offset_seconds. An entry without sql only opens a connection.
Schedule = Callable[[], Iterable[Record]]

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
# A larger result is checked after the schedule's end.
MAX_IMMEDIATE_CHECK_ROW_COUNT = 1000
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


def check_selection(query: Record, rows: Rows, seconds: float) -> Measurement:
    """The rows of each home that the answer names must be complete. The record lists the other homes."""
    homes = {row[0] for row in rows}
    query["omitted_nodes"] = sorted({row[0] for row in query["expected"]} - homes)
    expected = [row for row in query["expected"] if row[0] in homes]
    return check_rows(query | {"expected": expected}, rows, seconds)


class Client:
    """Gives every statement a connection of its own, so that none waits for an earlier one."""

    def __init__(
        self,
        cluster: Cluster,
        output_path: Path,
        start_time: float,
        describe: Callable[[Measurement], Record],
        written_rows_directory: Path | None = None,
    ) -> None:
        """`describe` returns further fields for the record of a finished statement."""
        self.cluster, self.output_path, self.start_time = (
            cluster,
            output_path,
            start_time,
        )
        self.describe, self.written_rows_directory = describe, written_rows_directory
        self.idle_connections: dict[str, list[Connection]] = defaultdict(list)
        self.deferred_checks: list[Callable[[], None]] = []
        # The latest answer of each panel that was found exact.
        self.exact_answers: dict[str, Rows] = {}

    def get_offset_seconds(self) -> float:
        return time.monotonic() - self.start_time

    async def acquire_connection(self, node: str) -> Connection:
        with contextlib.suppress(IndexError):
            while not (connection := self.idle_connections[node].pop()).is_idle():
                connection.close()
            return connection
        return await open_connection(self.cluster, node)

    async def add_idle_connection(self, request: Record) -> None:
        with contextlib.suppress(psycopg.Error):
            connection = await open_connection(self.cluster, request["node"])
            self.idle_connections[request["node"]].append(connection)

    async def execute_on_schedule(
        self, connection: Connection, query: Record, measurement: Measurement
    ) -> PGresult:
        """The query's update is submitted first, and is not timed."""
        scheduled_seconds = query["offset_seconds"]
        await asyncio.sleep(scheduled_seconds - self.get_offset_seconds())
        query["sent_seconds"] = self.get_offset_seconds()
        delay_seconds = query["sent_seconds"] - scheduled_seconds
        if delay_seconds > MAX_CLIENT_DELAY_SECONDS:
            query["client_delay_seconds"] = delay_seconds
        try:
            if "update" in query:
                await connection.execute_statement(query["update"])
                scheduled_seconds += self.get_offset_seconds() - query["sent_seconds"]
            return await connection.execute_statement(query["sql"])
        finally:
            query["received_seconds"] = self.get_offset_seconds()
            measurement.elapsed_seconds = query["received_seconds"] - scheduled_seconds

    async def submit_statement(
        self, query: Record
    ) -> tuple[PGresult | None, Measurement]:
        """The measurement has an outcome only after an error."""
        measurement, result = Measurement(query, "", 0), None
        try:
            connection = await self.acquire_connection(query["node"])
        except psycopg.Error as error:
            seconds = max(0, self.get_offset_seconds() - query["offset_seconds"])
            return None, Measurement(query, format_error(error), seconds)
        try:
            result = await self.execute_on_schedule(connection, query, measurement)
        except psycopg.Error as error:
            measurement.outcome = format_error(error)
        if query["class"] in CLASS_TITLES:
            with contextlib.suppress(psycopg.Error):
                log = load_rows(await connection.execute_statement(LOG_ENTRY_QUERY))
                for row in log:
                    query["query_id"], measurement.rounds, measurement.attempt_count = (
                        row
                    )
        self.idle_connections[query["node"]].append(connection)
        return result, measurement

    def check_answer(self, query: Record, rows: Rows, seconds: float) -> Measurement:
        if query["class"] == "selected":
            return check_selection(query, rows, seconds)
        is_panel = query["class"] == "panel"
        if is_panel and rows == self.exact_answers.get(query["id"]):
            return Measurement(query, "exact", seconds)
        measurement = check_rows(query, rows, seconds)
        if is_panel and measurement.outcome == "exact":
            self.exact_answers[query["id"]] = rows
        return measurement

    def record_outcome(self, result: PGresult | None, entry: Measurement) -> None:
        query, measurement = entry.query, entry
        if result is not None:
            rows = load_rows(result) if result.nfields else []
            measurement = self.check_answer(query, rows, entry.elapsed_seconds)
            measurement.rounds = entry.rounds
            measurement.attempt_count = entry.attempt_count
        measurement.query = query | self.describe(measurement)
        nodes = measurement.query.get("omitted_readable_nodes")
        if nodes and measurement.outcome == "exact":
            measurement.outcome = f"OMITS the readable homes {', '.join(nodes)}"
        append_measurement(self.output_path, measurement)

    async def run_statement(self, query: Record) -> None:
        result, entry = await self.submit_statement(query)
        while (
            result is None
            and not entry.outcome.startswith(UNKNOWN_OUTCOMES)
            and entry.elapsed_seconds < query.get("retry_seconds", 0)
        ):
            await asyncio.sleep(RETRY_DELAY_SECONDS)
            result, entry = await self.submit_statement(query)
        if (
            self.written_rows_directory
            and "row_count" in query
            and (result is not None or entry.outcome.startswith(UNKNOWN_OUTCOMES))
        ):
            append_written_rows(
                self.written_rows_directory,
                query,
                query["sent_seconds"],
                math.inf if result is None else query["received_seconds"],
            )
        # Checking a large result, or many at once, blocks the event loop, which would delay other statements.
        if result is not None and result.ntuples > MAX_IMMEDIATE_CHECK_ROW_COUNT:
            self.deferred_checks.append(partial(self.record_outcome, result, entry))
            return
        if query["class"] == "panel":
            await asyncio.sleep(PANEL_CHECK_DELAY_SECONDS - entry.elapsed_seconds)
        self.record_outcome(result, entry)

    async def submit_schedule(self, schedule: Schedule, stop_time: c_double) -> None:
        async with asyncio.TaskGroup() as tasks:
            for query in schedule():
                lead_seconds = query.pop("lead_seconds", CONNECTION_LEAD_SECONDS)
                offset_seconds = query["offset_seconds"]
                await asyncio.sleep(
                    offset_seconds - lead_seconds - self.get_offset_seconds()
                )
                if self.start_time + offset_seconds > stop_time.value:
                    break
                run = self.run_statement if "sql" in query else self.add_idle_connection
                tasks.create_task(run(query))

    def run_schedule(self, schedule: Schedule, stop_time: c_double) -> None:
        """Submits every statement that is scheduled before `stop_time`, however late."""
        signal.signal(signal.SIGTERM, signal.SIG_DFL)
        # A full collection of the parent's expected answers would stop the event loop.
        gc.freeze()
        asyncio.run(self.submit_schedule(schedule, stop_time))
        for check in self.deferred_checks:
            check()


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
