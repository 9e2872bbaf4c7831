"""Load and time cutwise, DuckDB and ClickHouse. Each statement runs in a new process."""

import datetime
import importlib
import json
import math
import multiprocessing
import os
import re
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import contextmanager
from decimal import Decimal
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

import duckdb
import psycopg

TIMEOUT_S = 120
CORES = sorted(os.sched_getaffinity(0))

Rows = list[Any]
Connection = psycopg.Connection[Any]
Output = TypeVar("Output")


class Query(NamedTuple):
    """`duckdb_sql` and `clickhouse_sql` replace `sql` where a dialect needs another spelling."""

    name: str
    sql: str
    duckdb_sql: str | None = None
    clickhouse_sql: str | None = None


class Result(NamedTuple):
    cpu_s: float
    wall_s: float
    rows: Any
    error: str | None = None


def read_cpu_seconds(pid: int) -> float:
    return time.clock_gettime((~pid << 3) | 2)


def read_thread_cpu_seconds(pid: int) -> dict[str, float]:
    return {
        thread.name: int((thread / "schedstat").read_text().split()[0]) / 1e9
        for thread in Path(f"/proc/{pid}/task").iterdir()
    }


def measure_call(pid: int, function: Callable[[], Any]) -> Result:
    start_wall, start_cpu = time.monotonic(), read_cpu_seconds(pid)
    try:
        rows, error = function(), None
    except (psycopg.Error, duckdb.Error, RuntimeError) as exception:
        rows, error = (
            None,
            f"{getattr(exception, 'sqlstate', '')} {exception}".strip()[:300],
        )
    cpu_s = read_cpu_seconds(pid) - start_cpu
    return Result(cpu_s, time.monotonic() - start_wall, rows, error)


class Cutwise:
    """A cluster of two nodes, whose tables are pinned to the first."""

    def __init__(self, directory: Path) -> None:
        self.home = json.loads((directory / "cluster/cluster.json").read_text())[
            "nodes"
        ][0]
        self.pid: int = self.home["pid"]
        self.process: subprocess.Popen[bytes] | None = None

    def stop_home(self) -> None:
        os.kill(self.pid, signal.SIGTERM)
        if self.process:
            self.process.wait()
        while (
            status := Path(f"/proc/{self.pid}/stat")
        ).exists() and ") Z " not in status.read_text():
            time.sleep(0.02)

    def wait_until_idle(self, interval_s: float = 0.3) -> None:
        for _ in range(int(300 / interval_s)):
            start_cpu = read_cpu_seconds(self.pid)
            time.sleep(interval_s)
            if read_cpu_seconds(self.pid) - start_cpu < 0.03 * interval_s:
                return

    def connect_to_home(self) -> Connection:
        deadline = time.monotonic() + 60
        while True:
            try:
                connection = psycopg.connect(
                    self.home["dsn"], autocommit=True, prepare_threshold=None
                )
                connection.execute(
                    f"SET cutwise.content_cache = off; SET statement_timeout = '{TIMEOUT_S}s'"
                )
                connection.execute("SET cutwise.max_query_time = 0")
                connection.execute("SELECT count(*) FROM warmup")
                return connection
            except psycopg.OperationalError:
                if time.monotonic() > deadline:
                    raise
                time.sleep(0.1)

    def restart_home(self, cores: list[int]) -> Connection:
        self.stop_home()
        command = ["taskset", "-c", ",".join(map(str, cores)), *self.home["command"]]
        self.process = subprocess.Popen(
            command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
        )
        self.pid = self.process.pid
        connection = self.connect_to_home()
        self.wait_until_idle()
        return connection

    def time_query(self, connection: Connection, sql: str) -> Result:
        return measure_call(self.pid, lambda: connection.execute(sql).fetchall())


def write_bundle_files(directory: Path) -> None:
    """Derive schema.sql from the Parquet files."""
    files = {
        path.stem: path for path in (directory / "bundle/data/home").glob("*.parquet")
    }
    statements = ["CREATE TABLE warmup (id INTEGER) WITH (nodes = 'home');"]
    for table, path in files.items():
        columns = duckdb.connect().execute(f"DESCRIBE FROM '{path}'").fetchall()
        definitions = ", ".join(f"{name} {kind}" for name, kind, *_ in columns).replace(
            "DOUBLE", "FLOAT8"
        )
        statements.append(
            f"CREATE TABLE {table} ({definitions}) WITH (nodes = 'home');"
        )
    (directory / "bundle/schema.sql").write_text("\n".join(statements))
    link = {
        "source": "home",
        "target": "replica",
        "bandwidth_bps": 1_000_000_000,
        "latency_ms": 0,
    }
    (directory / "bundle/topology.json").write_text(
        json.dumps({"nodes": [{"id": "home"}, {"id": "replica"}], "links": [link]})
    )


@contextmanager
def run_cutwise(binary: Path, base_port: int, directory: Path) -> Iterator[Cutwise]:
    manifest_path = directory / "cluster/cluster.json"
    manifest_path.unlink(missing_ok=True)
    command = [str(binary), "cluster", "up", "--bundle", str(directory / "bundle")]
    command += ["--data-dir", str(directory / "cluster"), "--base-port", str(base_port)]
    with subprocess.Popen(
        command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL
    ) as launcher:
        cutwise = None
        try:
            while not manifest_path.exists():
                if launcher.poll() is not None:
                    raise RuntimeError(
                        f"cluster up exited with status {launcher.returncode}"
                    )
                time.sleep(0.1)
            replica_pid = json.loads(manifest_path.read_text())["nodes"][1]["pid"]
            subprocess.run(
                ["taskset", "-apc", str(CORES[-1]), str(replica_pid)],
                stdout=subprocess.DEVNULL,
                check=False,
            )
            cutwise = Cutwise(directory)
            cutwise.wait_until_idle(1)
            yield cutwise
        finally:
            if cutwise and cutwise.process:
                cutwise.stop_home()
            launcher.terminate()


def call_in_process(function: Callable[..., Output], *arguments: Any) -> Output:
    with ProcessPoolExecutor(1, multiprocessing.get_context("spawn")) as executor:
        return executor.submit(function, *arguments).result()


def load_duckdb(directory: Path) -> None:
    with duckdb.connect(
        directory / "peer.duckdb",
        config={
            "threads": 2,
            "memory_limit": "3GB",
            "storage_compatibility_version": "latest",
        },
    ) as connection:
        connection.execute("SET enable_progress_bar = false")
        for path in (directory / "bundle/data/home").glob("*.parquet"):
            connection.execute(f"CREATE TABLE {path.stem} AS FROM '{path}'")


def time_duckdb(directory: Path, query: Query, cores: list[int]) -> Result:
    os.sched_setaffinity(0, cores)
    connection = duckdb.connect(
        directory / "peer.duckdb", True, {"threads": len(cores), "memory_limit": "3GB"}
    )
    connection.execute("SET enable_progress_bar = false")
    connection.sql(
        "SELECT range % 7, count(*) FROM range(100000) GROUP BY 1 ORDER BY 2"
    ).to_arrow_table()
    sql = query.duckdb_sql or query.sql.replace("date_bin(", "time_bucket(")
    timer = threading.Timer(TIMEOUT_S, connection.interrupt)
    timer.start()
    result = measure_call(os.getpid(), lambda: connection.sql(sql).to_arrow_table())
    timer.cancel()
    return (
        result
        if result.error
        else result._replace(
            rows=list(zip(*(column.to_pylist() for column in result.rows.columns)))
        )
    )


def open_clickhouse(directory: Path, thread_count: int) -> Any:
    connection = importlib.import_module("chdb.session").Session(
        str(directory / "clickhouse")
    )
    connection.query(
        f"SET max_threads = {thread_count}, join_use_nulls = 1, session_timezone = 'UTC'"
    )
    connection.query(
        "SET max_memory_usage = 3.5e9, "
        "max_bytes_before_external_group_by = 1.7e9, max_bytes_before_external_sort = 1.7e9"
    )
    connection.query("CREATE DATABASE IF NOT EXISTS peer")
    connection.query("USE peer")
    return connection


def load_clickhouse(directory: Path, sort_keys: dict[str, str]) -> None:
    """Texts with under 10,000 values in the first million rows become LowCardinality."""
    connection = open_clickhouse(directory, 2)
    types = {
        "BIGINT": "Int64",
        "INTEGER": "Int32",
        "SMALLINT": "Int16",
        "DOUBLE": "Float64",
        "TIMESTAMP": "DateTime('UTC')",
        "DATE": "Date",
        "VARCHAR": "String",
    }
    for path in (directory / "bundle/data/home").glob("*.parquet"):
        definitions = []
        for name, kind, *_ in duckdb.execute(f"DESCRIBE FROM '{path}'").fetchall():
            count_sql = f"SELECT count(DISTINCT {name}) < least(10000, count(*) / 10) FROM (FROM '{path}' LIMIT 1000000)"
            has_few_texts = (
                kind == "VARCHAR" and duckdb.execute(count_sql).fetchall()[0][0]
            )
            definitions.append(
                f"{name} {'LowCardinality(String)' if has_few_texts else types.get(kind, kind)}"
            )
        sort_key = sort_keys.get(path.stem, "ORDER BY tuple()")
        connection.query(
            f"CREATE TABLE {path.stem} ({', '.join(definitions)}) ENGINE = MergeTree {sort_key} "
            "SETTINGS old_parts_lifetime = 0, cleanup_delay_period = 1, max_cleanup_delay_period = 2, "
            "cleanup_delay_period_random_add = 0"
        )
        connection.query(f"INSERT INTO {path.stem} SELECT * FROM file('{path}')")
        connection.query(f"OPTIMIZE TABLE {path.stem} FINAL")
    time.sleep(3)
    connection.close()


def time_clickhouse(directory: Path, query: Query, cores: list[int]) -> Result:
    os.sched_setaffinity(0, cores)
    connection = open_clickhouse(directory, len(cores))
    connection.query("SYSTEM STOP MERGES")
    connection.query("SELECT count() FROM system.parts")
    connection.query(
        "SELECT number % 7 AS k, count() AS c FROM numbers(100000) GROUP BY k ORDER BY c",
        "JSONCompact",
    )
    connection.query(
        f"SET max_execution_time = {TIMEOUT_S}, output_format_json_quote_64bit_integers = 0"
    )
    time.sleep(0.2)
    sql = query.clickhouse_sql or re.sub(
        r"date_bin\((INTERVAL '[^']+'), ([\w.]+), TIMESTAMP '[^']+'\)",
        r"toStartOfInterval(\2, \1)",
        query.sql,
    )
    result = measure_call(
        os.getpid(), lambda: connection.query(sql, "JSONCompactEachRow").bytes()
    )
    connection.close()
    return (
        result
        if result.error
        else result._replace(
            rows=[json.loads(line) for line in result.rows.splitlines()]
        )
    )


def normalize_value(value: object) -> float | str:
    if isinstance(value, datetime.timedelta):
        return value.total_seconds()
    return float(value) if isinstance(value, int | float | Decimal) else str(value)


def are_rows_equal(rows: Rows, expected_rows: Rows) -> bool:
    """Compare as bags. Numbers may differ by a relative 1e-9, because the peers round their sums."""

    def flatten_rows(source: Rows) -> list[float | str]:
        normalized = [[normalize_value(value) for value in row] for row in source]
        normalized.sort(
            key=lambda row: [
                f"{value:.7g}"
                if isinstance(value, float) and abs(value) < 1e6
                else str(value)
                for value in row
            ]
        )
        return [value for row in normalized for value in row]

    values, expected_values = flatten_rows(rows), flatten_rows(expected_rows)
    return len(values) == len(expected_values) and all(
        value == expected
        or isinstance(value, float)
        and isinstance(expected, float)
        and math.isclose(value, expected, rel_tol=1e-9, abs_tol=1e-9)
        for value, expected in zip(values, expected_values)
    )
