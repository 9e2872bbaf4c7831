"""Time the first run of each statement in statements.sql, on cutwise and on DuckDB, one core each.

The node restarts before each statement, so no statement reuses another's work. Every answer must
agree with DuckDB's. docs/performance-operators.md has the results.
"""

import argparse
import json
import math
import os
import statistics
import sys
import tempfile
from decimal import Decimal
from pathlib import Path
from typing import Any

import duckdb
import psycopg
from compare_duckdb import (
    Engine,
    Rows,
    read_peak_memory_mib,
    run_cluster,
    write_topology,
)

METER_COUNT = 20_000
SCHEMA = """
CREATE TABLE meters (meter_id bigint, serial text, region integer, tariff integer) WITH (nodes = 'home');
CREATE TABLE readings (meter_id bigint, serial text, read_at timestamptz, kwh numeric(9,3),
    voltage float8, status text) WITH (nodes = 'home');
"""
TABLES = {
    "meters": """SELECT i AS meter_id, printf('SN-%08d', i) AS serial, (i % 20)::INTEGER AS region,
        (hash(i) % 8)::INTEGER AS tariff FROM range({meter_count}) t (i)""",
    "readings": """SELECT i % {meter_count} AS meter_id, printf('SN-%08d', meter_id) AS serial,
        to_timestamp(1735689600 + i // {meter_count} * 900) AS read_at,
        ((hash(3 * i) % 16000)::INTEGER * 0.001)::DECIMAL(9,3) AS kwh,
        220 + 20 * (hash(3 * i + 1) / 2 ** 64) AS voltage,
        CASE hash(3 * i + 2) % 50 WHEN 0 THEN 'estimated' WHEN 1 THEN 'missing' ELSE 'ok' END AS status
        FROM range({row_count}) t (i)""",
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cutwise", type=Path, default=Path("target/release/cutwise"))
    parser.add_argument("--row-count", type=int, default=60_000_000)
    parser.add_argument("--only", nargs="+", choices=read_statements(), metavar="NAME")
    parser.add_argument("--base-port", type=int, default=16000)
    parser.add_argument(
        "--work-directory", type=Path, help="keep and reuse the data here"
    )
    parser.add_argument(
        "--reuse-duckdb",
        action="store_true",
        help="use DuckDB's answers and times from the last run",
    )
    return parser.parse_args()


def read_statements() -> dict[str, str]:
    lines = Path(__file__).with_name("statements.sql").read_text().splitlines()
    return {
        name.removeprefix("-- "): sql
        for name, sql in zip(lines[::2], lines[1::2], strict=True)
    }


def open_duckdb(directory: Path, row_count: int) -> Engine:
    """Also write the bundle, unless `directory` has one."""
    directory.mkdir(parents=True, exist_ok=True)
    connection = duckdb.connect(directory / "reference.duckdb")
    connection.execute(
        "SET TimeZone = 'UTC'; SET memory_limit = '6GB'; SET enable_progress_bar = false"
    )
    bundle = directory / "bundle"
    if not bundle.exists():
        (bundle / "data" / "home").mkdir(parents=True)
        for table, template in TABLES.items():
            query = template.format(meter_count=METER_COUNT, row_count=row_count)
            connection.execute(f"CREATE TABLE {table} AS {query}")
            connection.table(table).write_parquet(f"{bundle}/data/home/{table}.parquet")
        (bundle / "schema.sql").write_text(SCHEMA)
        write_topology(bundle)
    connection.execute(
        "CREATE TEMP MACRO to_char(t, unused) AS strftime(t::TIMESTAMP, '%Y-%m-%d')"
    )
    # This loads every column into DuckDB's buffer pool.
    connection.execute("SELECT sum(hash(COLUMNS(*))) FROM readings").fetchall()
    connection.execute("SET threads = 1")
    return Engine(connection, os.getpid())


def flatten_rows(rows: Rows) -> list[float | str]:
    return [
        float(value) if isinstance(value, int | float | Decimal) else str(value)
        for row in rows
        for value in row
    ]


def are_equal(values: list[Any], expected_values: list[Any]) -> bool:
    """DuckDB rounds after each floating-point addition, and divides numerics as doubles."""
    return len(values) == len(expected_values) and all(
        value == expected
        or isinstance(value, float)
        and math.isclose(value, expected, rel_tol=1e-12, abs_tol=1e-12)
        for value, expected in zip(values, expected_values, strict=True)
    )


def run_benchmark(directory: Path, arguments: argparse.Namespace) -> bool:
    """Return whether every statement was answered correctly."""
    reference_path = directory / "reference.json"
    references = (
        json.loads(reference_path.read_text()) if reference_path.exists() else {}
    )
    reference = (
        None if arguments.reuse_duckdb else open_duckdb(directory, arguments.row_count)
    )
    statements = read_statements()
    ratios = []
    print(f"{arguments.row_count:,} rows, DuckDB {duckdb.__version__}")
    print(
        f"| Statement | cutwise, CPU ms | DuckDB, CPU ms | Ratio | Peak MiB |\n{'| --- ' * 5}|"
    )
    for name in arguments.only or statements:
        if reference:
            rows, timing = reference.time_query(statements[name])
            references[name] = flatten_rows(rows), timing.cpu_ms
            reference_path.write_text(json.dumps(references))
        expected, reference_ms = references[name]
        with run_cluster(directory, arguments) as cutwise:
            cutwise.connection.execute("SET statement_timeout = 0")
            try:
                rows, timing = cutwise.time_query(statements[name])
                values = flatten_rows(rows)
                failure = (
                    None
                    if are_equal(values, expected)
                    else f"{values[:6]}, expected {expected[:6]}"
                )
            except psycopg.Error as error:
                failure = f"error {error.sqlstate}"
            ratios.append(math.inf if failure else timing.cpu_ms / reference_ms)
            cells = [
                name,
                failure or f"{timing.cpu_ms:.0f}",
                f"{reference_ms:.0f}",
                f"{ratios[-1]:.2f}",
            ]
            print(
                f"| {' | '.join(cells)} | {read_peak_memory_mib(cutwise.pid)} |",
                flush=True,
            )
    print(
        f"Median ratio {statistics.median(ratios):.2f}; {sum(ratio > 1 for ratio in ratios)} of {len(ratios)} above 1;"
        f" {ratios.count(math.inf)} refused or wrong; load {os.getloadavg()[0]:.0f}"
    )
    return math.inf not in ratios


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="cutwise-scan-") as temporary_directory:
        is_correct = run_benchmark(
            arguments.work_directory or Path(temporary_directory), arguments
        )
    sys.exit(0 if is_correct else 1)


if __name__ == "__main__":
    main()
