"""Time filtered join-aggregates over one large fragment, on cutwise and on DuckDB, one core each.

Both engines run the same SQL text alternately, and every pair of answers must agree.
docs/performance-operators.md describes the method and has the results.
"""

import argparse
import contextlib
import datetime
import json
import math
import os
import random
import statistics
import subprocess
import tempfile
import time
from collections import defaultdict
from collections.abc import Iterator
from pathlib import Path
from typing import Any, NamedTuple

import duckdb
import psycopg

METER_COUNT = 5000
INTERVAL = datetime.timedelta(minutes=15)
FIRST_TIME = datetime.datetime(2025, 1, 1)
# The type of each column, and its value for meter number `meter` or row number `i`.
KEYS = {
    "dense": ("BIGINT", "meter"),
    "sparse": ("BIGINT", "hash(meter) >> 1"),
    "text": ("TEXT", "printf('meter_%06d', meter)"),
}
MEASURES = {
    "decimal": ("DECIMAL(12,3)", "(hash(i) % 16000)::INTEGER * 0.001"),
    "double": ("DOUBLE PRECISION", "hash(i) / 1e18"),
}
# The group key, and further conditions, of each query shape.
SHAPES = {
    "by region": ("m.region", ""),
    "by week": ("date_trunc('week', r.read_at)", ""),
    "above a threshold": ("m.region", " AND r.{measure}_amount > {threshold}"),
}

Rows = list[tuple[Any, ...]]


class Case(NamedTuple):
    key: str
    measure: str
    shape: str


class Timing(NamedTuple):
    wall_ms: float
    cpu_ms: float


class Engine(NamedTuple):
    connection: Any
    pid: int

    def time_query(self, sql: str) -> tuple[Rows, Timing]:
        # This is the identifier that clock_getcpuclockid(3) returns on Linux.
        cpu_clock = (~self.pid << 3) | 2
        wall_start, cpu_start = time.perf_counter(), time.clock_gettime(cpu_clock)
        rows = self.connection.execute(sql).fetchall()
        cpu_seconds = time.clock_gettime(cpu_clock) - cpu_start
        return rows, Timing(1e3 * (time.perf_counter() - wall_start), 1e3 * cpu_seconds)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cutwise", type=Path, default=Path("target/release/cutwise"))
    parser.add_argument("--row-count", type=int, default=60_000_000)
    parser.add_argument("--shapes", nargs="+", choices=SHAPES, default=list(SHAPES))
    parser.add_argument("--keys", nargs="+", choices=KEYS, default=list(KEYS))
    parser.add_argument(
        "--measures", nargs="+", choices=MEASURES, default=list(MEASURES)
    )
    parser.add_argument(
        "--unsorted", action="store_true", help="give the rows random times"
    )
    parser.add_argument(
        "--restart-count", type=int, default=3, help="first-time samples per case"
    )
    parser.add_argument(
        "--duckdb-parquet", action="store_true", help="for data larger than memory"
    )
    parser.add_argument("--base-port", type=int, default=16000)
    parser.add_argument(
        "--work-directory", type=Path, help="keep and reuse the data here"
    )
    return parser.parse_args()


def write_bundle(bundle: Path, arguments: argparse.Namespace) -> None:
    keys = {f"{key}_key": KEYS[key] for key in arguments.keys}
    measures = {
        f"{measure}_amount": MEASURES[measure] for measure in arguments.measures
    }
    position = (
        f"(hash(-i) % {arguments.row_count})::BIGINT" if arguments.unsorted else "i"
    )
    read_at = f"TIMESTAMP '{FIRST_TIME}' + to_seconds(position // {METER_COUNT} * {INTERVAL.seconds})"
    tables = {
        "meters": (
            keys
            | {
                "region": ("INTEGER", "meter % 20"),
                "tariff": ("INTEGER", "hash(meter) % 8"),
            },
            f"range({METER_COUNT}) AS t (meter)",
        ),
        "readings": (
            keys | {"read_at": ("TIMESTAMP", read_at)} | measures,
            (
                f"(SELECT i, {position} AS position, position % {METER_COUNT} AS meter"
                f" FROM range({arguments.row_count}) AS t (i))"
            ),
        ),
    }
    fragment_directory = bundle / "data" / "home"
    fragment_directory.mkdir(parents=True)
    statements = []
    for table, (columns, source) in tables.items():
        values = ", ".join(
            f"({value})::{type_name} AS {name}"
            for name, (type_name, value) in columns.items()
        )
        duckdb.execute(
            f"COPY (SELECT {values} FROM {source}) TO '{fragment_directory}/{table}.parquet'"
        )
        definitions = ", ".join(
            f"{name} {type_name}" for name, (type_name, _) in columns.items()
        )
        statements.append(f"CREATE TABLE {table} ({definitions});\n")
    (bundle / "schema.sql").write_text("".join(statements))
    write_topology(bundle)


def write_topology(bundle: Path) -> None:
    link = {
        "source": "home",
        "target": "replica",
        "bandwidth_bps": 2_000_000,
        "latency_ms": 0,
    }
    topology = {"nodes": [{"id": "home"}, {"id": "replica"}], "links": [link]}
    (bundle / "topology.json").write_text(json.dumps(topology))


def load_duckdb(bundle: Path, reads_parquet: bool) -> Engine:
    connection = duckdb.connect()
    kind = "VIEW" if reads_parquet else "TABLE"
    for path in (bundle / "data" / "home").iterdir():
        connection.execute(f"CREATE {kind} {path.stem} AS FROM '{path}'")
    connection.execute("SET threads = 1")
    return Engine(connection, os.getpid())


@contextlib.contextmanager
def run_cluster(directory: Path, arguments: argparse.Namespace) -> Iterator[Engine]:
    """Start both nodes, and confine the home to one core."""
    manifest = directory / "cluster" / "cluster.json"
    manifest.unlink(missing_ok=True)
    command = [arguments.cutwise, "cluster", "up", "--bundle", directory / "bundle"]
    command += ["--data-dir", manifest.parent, "--base-port", str(arguments.base_port)]
    with subprocess.Popen(command, stdout=subprocess.DEVNULL) as cluster:
        try:
            while not manifest.exists():
                if cluster.poll() is not None:
                    raise RuntimeError(
                        f"cutwise cluster up exited with status {cluster.returncode}"
                    )
                time.sleep(0.1)
            home = json.loads(manifest.read_text())["nodes"][0]
            for thread in Path(f"/proc/{home['pid']}/task").iterdir():
                os.sched_setaffinity(int(thread.name), {max(os.sched_getaffinity(0))})
            with psycopg.connect(home["dsn"], autocommit=True) as connection:
                yield Engine(connection, home["pid"])
        finally:
            cluster.terminate()


def list_cases(arguments: argparse.Namespace) -> list[Case]:
    first_shape, *other_shapes = arguments.shapes
    cases = [
        Case(key, measure, first_shape)
        for key in arguments.keys
        for measure in arguments.measures
    ]
    return cases + [cases[0]._replace(shape=shape) for shape in other_shapes]


def draw_query(case: Case, row_count: int) -> str:
    """Return a query with new literals that selects about 90% of the history."""
    history = INTERVAL * (row_count // METER_COUNT)
    start = FIRST_TIME + history * random.uniform(0, 0.1)
    end = FIRST_TIME + history * random.uniform(0.9, 1)
    group_key, condition = SHAPES[case.shape]
    condition = condition.format(
        measure=case.measure, threshold=random.randrange(4000, 12000) / 1000
    )
    return (
        f"SELECT {group_key}, sum(r.{case.measure}_amount)"
        f" FROM readings r JOIN meters m ON m.{case.key}_key = r.{case.key}_key"
        f" WHERE r.read_at >= '{start}' AND r.read_at < '{end}'"
        f" AND m.tariff <> {random.randrange(8)}{condition} GROUP BY 1 ORDER BY 1"
    )


def compare_engines(
    sql: str, cutwise: Engine, reference: Engine
) -> tuple[Timing, Timing]:
    rows, timing = cutwise.time_query(sql)
    expected_rows, reference_timing = reference.time_query(sql)
    for (key, total), (expected_key, expected) in zip(rows, expected_rows, strict=True):
        # DuckDB rounds after each floating-point addition.
        is_close = isinstance(total, float) and math.isclose(
            total, expected, rel_tol=1e-9
        )
        if key != expected_key or not (total == expected or is_close):
            raise AssertionError(
                f"{key}: {total}, expected {expected_key}: {expected}, for {sql}"
            )
    return timing, reference_timing


def read_peak_memory_mib(pid: int) -> int:
    status = Path(f"/proc/{pid}/status").read_text()
    return int(status.split("VmHWM:")[1].split()[0]) // 1024


def format_timings(timings: list[Timing]) -> str:
    cpu_times = [timing.cpu_ms for timing in timings]
    wall_ms = statistics.median(timing.wall_ms for timing in timings)
    return f"{statistics.median(cpu_times):.1f} ({max(cpu_times):.1f}) / {wall_ms:.1f}"


def run_benchmark(directory: Path, arguments: argparse.Namespace) -> None:
    if not (directory / "bundle").exists():
        write_bundle(directory / "bundle", arguments)
    reference = load_duckdb(directory / "bundle", arguments.duckdb_parquet)
    timings: dict[tuple[Case, str], list[Timing]] = defaultdict(list)
    peak_memory_mib = 0
    for _ in range(arguments.restart_count):
        with run_cluster(directory, arguments) as cutwise:
            # These joins build the holder indexes. No timed query can use their partials.
            for key in arguments.keys:
                cutwise.time_query(
                    f"SELECT count(*) FROM readings JOIN meters USING ({key}_key)"
                )
            for case in list_cases(arguments):
                for kind in ["first time"] + 3 * ["new literals"]:
                    sql = draw_query(case, arguments.row_count)
                    timing, reference_timing = compare_engines(sql, cutwise, reference)
                    timings[case, kind].append(timing)
                    timings[case, "DuckDB"].append(reference_timing)
            peak_memory_mib = max(peak_memory_mib, read_peak_memory_mib(cutwise.pid))

    kinds = ["DuckDB", "first time", "new literals"]
    print(
        f"{arguments.row_count:,} rows, DuckDB {duckdb.__version__}, load {os.getloadavg()[0]:.0f}"
    )
    print(f"Peak resident memory of the home: {peak_memory_mib} MiB")
    print("Milliseconds: median CPU time (worst CPU time) / median wall time")
    print(f"| Key | Measure | Shape | {' | '.join(kinds)} |\n{'| --- ' * 6}|")
    for case in list_cases(arguments):
        cells = [*case, *(format_timings(timings[case, kind]) for kind in kinds)]
        print(f"| {' | '.join(cells)} |")


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="cutwise-scan-") as temporary_directory:
        run_benchmark(arguments.work_directory or Path(temporary_directory), arguments)


if __name__ == "__main__":
    main()
