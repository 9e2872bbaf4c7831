"""Runs the scenarios against a running cluster."""

import argparse
import contextlib
import itertools
import json
import math
import multiprocessing
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass
from datetime import UTC, datetime, timedelta
from functools import partial
from pathlib import Path
from random import Random

import psycopg
from cluster import Cluster
from measure import Measurement, fetch_trace, measure_alone
from reference import Record
from writes import get_default_write_rate

from full_size import back_office
from full_size.availability import Availability, build_initial_state
from full_size.clients import (
    UNKNOWN_OUTCOMES,
    Client,
    Schedule,
    append_measurement,
    read_measurements,
    run_clients,
)
from full_size.faults import FAULT_PLANS, FaultPlanner, FaultSchedule
from full_size.grid import HISTORY_END, Grid, load_grid
from full_size.history import TIME_COLUMNS
from full_size.injection import FaultInjector, check_start_time
from full_size.open_windows import check_open_windows, open_window
from full_size.schedules import (
    PREPARATION_SECONDS,
    SCREEN_COUNT,
    group_by_shape,
    prepend_connections,
    schedule_loads,
    schedule_panels,
    schedule_queries,
    schedule_writes,
)
from full_size.summary import format_progress, format_summary, list_misses
from full_size.writes import TABLE_WEIGHTS

WRITES_PER_SECOND_PER_PROCESS = 100
QUERIES_PER_MINUTE_PER_PROCESS = 1000
SCREEN_PROCESS_COUNT = 4
DEFAULT_DURATION_SECONDS = 120
STORM_FAULT_RATE_FACTOR = 25
RECOVERY_TIMEOUT_SECONDS = 120


@dataclass(frozen=True)
class Scenario:
    # 0 runs each shape once, one at a time.
    queries_per_minute: int
    # One INSERT a node a second.
    has_peak_writes: bool = False
    has_screens: bool = False
    # Further queries, which select their homes by has_current_copy.
    selections_per_minute: int = 0


SCENARIOS = {
    "first": Scenario(0),
    "calm": Scenario(30),
    "peak": Scenario(300, has_peak_writes=True),
    "screens": Scenario(300, has_peak_writes=True, has_screens=True),
    "storm": Scenario(
        300, has_peak_writes=True, has_screens=True, selections_per_minute=60
    ),
    "restoration": Scenario(300, has_peak_writes=True, selections_per_minute=60),
}
SCENARIOS |= {name: Scenario(30) for name in FAULT_PLANS if name not in SCENARIOS}
SCENARIO_NAMES = (*SCENARIOS, back_office.SCENARIO_NAME)


def describe_statement(
    grid: Grid, faults: FaultSchedule, availability: Availability, item: Measurement
) -> Record:
    if not faults.faults:
        return {}
    titles = [
        title
        for start, title in faults.sections.items()
        if start <= item.query["offset_seconds"]
    ]
    node = grid.names.index(item.query["node"])
    assessment = availability.assess_statement(node, item.query, item.elapsed_seconds)
    record: Record = {
        "section": titles[-1] if titles else "",
        # A load is repeated until it succeeds.
        "is_answerable": item.query["class"] == "load" or assessment.is_answerable,
    }
    if not record["is_answerable"]:
        record["has_current_copies"] = assessment.has_current_copies
        record["unanswerable_seconds"] = assessment.unanswerable_seconds
    if omitted_nodes := item.query.get("omitted_nodes"):
        unreadable_nodes = {grid.names[home] for home in assessment.unreadable_homes}
        record["omitted_readable_nodes"] = sorted(set(omitted_nodes) - unreadable_nodes)
    return record


class ScenarioRunner:
    def __init__(
        self, cluster: Cluster, bundle: Path, arguments: argparse.Namespace
    ) -> None:
        self.cluster, self.grid, self.arguments = cluster, load_grid(bundle), arguments
        self.bundle = bundle
        self.output_directory = arguments.output or Path(
            tempfile.mkdtemp(prefix="cutwise-results-")
        )
        self.output_directory.mkdir(parents=True, exist_ok=True)
        self.stored_queries = list(
            map(json.loads, (bundle / "queries.jsonl").read_text().splitlines())
        )
        is_back_office = arguments.scenario == [back_office.SCENARIO_NAME]
        if not self.select_queries(self.stored_queries) and not is_back_office:
            raise SystemExit(
                f"--only {' '.join(arguments.only)} names no query, shape or class"
            )

    def select_queries(self, queries: list[Record]) -> list[Record]:
        """Returns the ad-hoc queries that --only names."""
        names = self.arguments.only
        return [
            query
            for query in queries
            if query["class"] != "panel"
            and (not names or {query["id"], query["shape"], query["class"]} & {*names})
        ]

    def divide_writes(
        self, nodes: list[int], rate: float, table: str | None = None
    ) -> list[Schedule]:
        count = min(len(nodes), math.ceil(rate / WRITES_PER_SECOND_PER_PROCESS))
        return [
            partial(
                schedule_writes, self.grid, nodes[index::count], rate / count, table
            )
            for index in range(count)
        ]

    def list_write_schedules(
        self, scenario: Scenario, storm_nodes: list[int]
    ) -> list[Schedule]:
        nodes = list(range(len(self.grid.names)))
        rate = self.arguments.write_rate
        if rate is None:
            rate = (
                len(nodes)
                if scenario.has_peak_writes
                else get_default_write_rate(len(nodes))
            )
        fault_rate = (
            rate / len(nodes) * TABLE_WEIGHTS["faults"] / sum(TABLE_WEIGHTS.values())
        )
        storm_rate = (STORM_FAULT_RATE_FACTOR - 1) * fault_rate * len(storm_nodes)
        return self.divide_writes(nodes, rate) + self.divide_writes(
            storm_nodes, storm_rate, "faults"
        )

    def list_query_schedules(
        self, name: str, all_queries: list[Record], duration: float
    ) -> list[Schedule]:
        scenario = SCENARIOS[name]
        if not scenario.queries_per_minute:
            return []
        seed = 100 * self.arguments.seed + SCENARIO_NAMES.index(name)
        selected = self.select_queries(all_queries)
        rate = self.arguments.query_rate or scenario.queries_per_minute
        queries = schedule_queries(selected, rate, duration, seed, Random())
        count = max(2, math.ceil(rate / QUERIES_PER_MINUTE_PER_PROCESS))
        schedules: list[Schedule] = [
            prepend_connections(self.grid, queries[index::count]).copy
            for index in range(count)
        ]
        if selections := schedule_queries(
            selected,
            scenario.selections_per_minute,
            duration,
            seed,
            Random(),
            {"selected": 1},
        ):
            schedules.append(selections.copy)
        first_shift = Random().randrange(1000)
        for index in range(SCREEN_PROCESS_COUNT * scenario.has_screens):
            screens = range(index, SCREEN_COUNT, SCREEN_PROCESS_COUNT)
            schedules.append(
                partial(
                    schedule_panels,
                    self.grid,
                    all_queries,
                    screens,
                    duration,
                    first_shift,
                )
            )
        return schedules

    def run_first_runs(
        self, all_queries: list[Record], output_path: Path, start_time: float
    ) -> None:
        time.sleep(max(0, start_time - time.monotonic()))
        for query, *_ in group_by_shape(self.select_queries(all_queries)):
            if query["class"] == "selected":
                continue
            offset = time.monotonic() - start_time
            query = query | {"offset_seconds": offset, "sent_seconds": offset}
            try:
                measurement = measure_alone(self.cluster, query, reads_trace=True)
            except psycopg.Error as error:
                measurement = Measurement(query, f"08001: {error}", 0)
            query["received_seconds"] = time.monotonic() - start_time
            append_measurement(output_path, measurement)
            print(format_progress(measurement), flush=True)

    def count_written_rows(self) -> int | str:
        """Returns the rows that are later than the history, or an error's message."""
        counts = (
            f"(SELECT count(*) FROM {table} WHERE {column} >= '{HISTORY_END}')"
            for table, column in TIME_COLUMNS.items()
        )
        try:
            with self.cluster.connect_to_node(
                self.grid.names[self.grid.control_centres[0]]
            ) as connection:
                [(row_count,)] = connection.execute(
                    f"SELECT {' + '.join(counts)}"
                ).fetchall()
                return int(row_count)
        except psycopg.Error as error:
            return f"{error.sqlstate}: {error}"

    def check_written_rows(
        self, initial_count: int | str, measurements: list[Measurement]
    ) -> Measurement:
        """Every acknowledged row must be stored, and no refused one."""
        writes = [
            (item.outcome, item.query["row_count"])
            for item in measurements
            if "row_count" in item.query and item.query["shape"] in TIME_COLUMNS
        ]
        low = sum(count for outcome, count in writes if outcome == "exact")
        high = low + sum(
            count for outcome, count in writes if outcome.startswith(UNKNOWN_OUTCOMES)
        )
        query: Record = {
            "class": "check",
            "shape": "written_rows",
            "node": "",
            "range": [low, high],
        }
        final_count = self.count_written_rows()
        if isinstance(initial_count, str) or isinstance(final_count, str):
            return Measurement(query, f"row counts: {initial_count}; {final_count}", 0)
        row_count = final_count - initial_count
        return Measurement(
            query,
            "exact" if low <= row_count <= high else "WRONG",
            0,
            wrong_rows=[[row_count]],
        )

    def add_slowest_traces(
        self, output_path: Path, measurements: list[Measurement]
    ) -> None:
        """Gathering a trace uses the links, so it follows the scenario."""
        logged = [
            item for item in measurements if item.query.get("query_id") is not None
        ]
        logged.sort(key=lambda item: item.query["limit_seconds"] - item.elapsed_seconds)
        for item in logged[: self.arguments.traces]:
            with (
                contextlib.suppress(psycopg.Error),
                self.cluster.open_session(item.query) as connection,
            ):
                item.trace = fetch_trace(connection, item.query["query_id"])
        temporary_path = output_path.with_suffix(".tmp")
        temporary_path.write_bytes(b"")
        for item in measurements:
            append_measurement(temporary_path, item)
        temporary_path.rename(output_path)

    def wait_for_recovery(self, repair_time: float) -> str:
        centre = self.grid.names[self.grid.control_centres[0]]
        while (
            cause := self.cluster.find_unready_cause(centre)
        ) and time.monotonic() < repair_time + RECOVERY_TIMEOUT_SECONDS:
            time.sleep(1)
        return f"{time.monotonic() - repair_time:.0f} s after all repairs, {centre} says: {cause or 'every fragment is readable'}"

    def choose_output_path(self, name: str) -> Path:
        """A repeated scenario keeps the earlier results."""
        paths = (
            self.output_directory / f"{name}-{number}.jsonl"
            for number in itertools.count(1)
        )
        return next(path for path in paths if not path.exists())

    @contextlib.contextmanager
    def inject_faults(self, schedule: FaultSchedule) -> Iterator[float]:
        """Yields the monotonic time of offset 0. Other machines inject their faults by themselves."""
        start_time = time.time() + PREPARATION_SECONDS
        injector = None
        if schedule.faults and self.arguments.cluster:
            if self.arguments.start_at is None:
                raise SystemExit(
                    "with --cluster, faults need the --start-at of full_grid.py inject"
                )
            check_start_time(start_time := self.arguments.start_at)
        elif schedule.faults:
            target = FaultInjector(self.bundle, self.cluster.directory).run_schedule
            injector = multiprocessing.Process(
                target=target, args=(schedule.faults, start_time)
            )
            injector.start()
        try:
            yield start_time - time.time() + time.monotonic()
            if schedule.faults:
                time.sleep(
                    max(
                        0,
                        start_time
                        + schedule.faults[-1].offset_seconds
                        + 1
                        - time.time(),
                    )
                )
        finally:
            if injector:
                injector.terminate()
                injector.join()

    def run_back_office(self, output_path: Path) -> bool:
        """Returns whether the steps and the concurrent writes were without a miss."""
        with run_clients(
            Client(self.cluster, output_path, time.monotonic(), lambda _: {}),
            self.list_write_schedules(SCENARIOS["calm"], []),
            is_finite=False,
        ):
            back_office.run_steps(
                self.cluster,
                self.grid,
                output_path,
                self.arguments.only,
                self.arguments.binary,
            )
        measurements = read_measurements(output_path)
        writes = [item for item in measurements if "row_count" in item.query]
        print(format_summary(writes), flush=True)
        return not list_misses(measurements)

    def run_scenario(self, name: str) -> bool:
        """Returns whether there was no miss."""
        output_path = self.choose_output_path(name)
        print(f"\n# {name}: writing {output_path}", flush=True)
        if name == back_office.SCENARIO_NAME:
            return self.run_back_office(output_path)
        scenario = SCENARIOS[name]
        state = build_initial_state(self.grid.neighbours, self.cluster.nodes.values())
        faults = FaultSchedule([], self.arguments.duration)
        if name in FAULT_PLANS:
            faults = FAULT_PLANS[name](
                FaultPlanner(
                    self.grid, state, self.arguments.duration, self.arguments.seed
                )
            )
        describe = partial(
            describe_statement, self.grid, faults, Availability(state, faults.faults)
        )
        # No query may precede the first runs.
        initial_count = (
            self.count_written_rows() if scenario.queries_per_minute else None
        )
        # Written times are whole seconds, so those of earlier scenarios are less than this.
        first_write_time = datetime.now(UTC).replace(
            tzinfo=None, microsecond=0
        ) + timedelta(seconds=1)
        queries = self.stored_queries
        if self.arguments.windows == "open":
            queries = [open_window(query, first_write_time) for query in queries]
        schedules = self.list_query_schedules(name, queries, faults.duration_seconds)
        schedules += [partial(schedule_loads, self.grid, faults.load_offsets)] * bool(
            faults.load_offsets
        )
        with tempfile.TemporaryDirectory(prefix="cutwise-writes-") as directory:
            with self.inject_faults(faults) as start_time:
                client = Client(
                    self.cluster, output_path, start_time, describe, Path(directory)
                )
                with (
                    run_clients(
                        client,
                        self.list_write_schedules(scenario, faults.storm_nodes),
                        is_finite=False,
                    ),
                    run_clients(client, schedules, is_finite=True),
                ):
                    if not scenario.queries_per_minute:
                        self.run_first_runs(queries, output_path, start_time)
            if faults.faults:
                repair_time = start_time + faults.faults[-1].offset_seconds
                print(self.wait_for_recovery(repair_time), flush=True)
            measurements = check_open_windows(
                self.bundle,
                Path(directory),
                first_write_time,
                read_measurements(output_path),
            )
        if initial_count is not None:
            measurements.append(self.check_written_rows(initial_count, measurements))
        self.add_slowest_traces(output_path, measurements)
        summary = format_summary(measurements)
        output_path.with_suffix(".md").write_text(summary + "\n")
        print(summary, flush=True)
        return not list_misses(measurements)
