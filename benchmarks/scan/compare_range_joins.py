"""Time joins on time in each usual spelling, against DuckDB's ASOF JOIN, on one core each.

Every spelling finds the state of each reading's feeder, and must return DuckDB's answer. The node
restarts before each one. docs/performance-operators.md has the results.
"""

import argparse
import os
import sys
import tempfile
from pathlib import Path

import duckdb
import psycopg
from compare_duckdb import Engine, run_cluster, write_topology

SCHEMA = """
CREATE TABLE states (feeder bigint, since timestamp, until timestamp, state integer) WITH (nodes = 'home');
CREATE TABLE readings (feeder bigint, read_at timestamp, wh integer) WITH (nodes = 'home');
"""
TIME = """TIMESTAMP '2025-01-01' + to_seconds(
    (i // {feeder_count} * {step_seconds} + hash(i, {row_count}) % {step_seconds})::BIGINT)"""
TABLES = {
    "states": f"""SELECT i % {{feeder_count}} AS feeder, {TIME} AS since,
        coalesce(lead(since) OVER (PARTITION BY feeder ORDER BY i), '2030-01-01') AS until,
        (hash(-i) % 4)::INTEGER AS state FROM range({{row_count}}) t (i) ORDER BY {{order}}""",
    "readings": f"""SELECT i % {{feeder_count}} AS feeder, {TIME} AS read_at,
        (hash(-i) % 9000)::INTEGER AS wh FROM range({{row_count}}) t (i) ORDER BY {{order}}""",
}
QUERY = "SELECT state, count(*), sum(wh) FROM readings r {join} GROUP BY 1 ORDER BY 1"
IS_EARLIER = "s.feeder = r.feeder AND s.since <= r.read_at"
JOINS = {
    "period": f"JOIN states s ON {IS_EARLIER} AND r.read_at < s.until",
    "between": """JOIN states s ON s.feeder = r.feeder
        AND r.read_at BETWEEN s.since AND s.until - INTERVAL '1 second'""",
    "limit": f"JOIN LATERAL (SELECT state FROM states s WHERE {IS_EARLIER} ORDER BY since DESC LIMIT 1) l ON true",
    "max": f"""JOIN states l ON l.feeder = r.feeder
        AND l.since = (SELECT max(since) FROM states s WHERE {IS_EARLIER})""",
    "not_exists": f"""JOIN states s ON {IS_EARLIER} WHERE NOT EXISTS (SELECT FROM states l
        WHERE l.feeder = s.feeder AND l.since > s.since AND l.since <= r.read_at)""",
}


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cutwise", type=Path, default=Path("target/release/cutwise"))
    parser.add_argument(
        "--row-count",
        type=int,
        default=20_000_000,
        help="readings; states have a tenth",
    )
    parser.add_argument("--feeder-count", type=int, default=2_000)
    parser.add_argument(
        "--shuffle",
        action="store_true",
        help="store the rows in random order, not by time",
    )
    parser.add_argument("--only", nargs="+", choices=JOINS, default=JOINS)
    parser.add_argument("--base-port", type=int, default=16000)
    return parser.parse_args()


def write_bundle(bundle: Path, arguments: argparse.Namespace) -> Engine:
    """Return DuckDB with the same rows."""
    connection = duckdb.connect()
    connection.execute("SET enable_progress_bar = false")
    (bundle / "data" / "home").mkdir(parents=True)
    for table, divisor in [("states", 10), ("readings", 1)]:
        row_count = arguments.row_count // divisor
        query = TABLES[table].format(
            row_count=row_count,
            feeder_count=arguments.feeder_count,
            step_seconds=365 * 86_400 * arguments.feeder_count // row_count,
            order="hash(i, i)" if arguments.shuffle else "i",
        )
        connection.execute(f"CREATE TABLE {table} AS {query}")
        connection.table(table).write_parquet(f"{bundle}/data/home/{table}.parquet")
    (bundle / "schema.sql").write_text(SCHEMA)
    write_topology(bundle)
    connection.execute("SET threads = 1")
    return Engine(connection, os.getpid())


def run_benchmark(directory: Path, arguments: argparse.Namespace) -> bool:
    """Return whether every spelling was answered correctly."""
    reference = write_bundle(directory / "bundle", arguments)
    expected, reference_timing = reference.time_query(
        QUERY.format(join=f"ASOF JOIN states s ON {IS_EARLIER}")
    )
    print(
        f"DuckDB {duckdb.__version__}, ASOF JOIN: {reference_timing.cpu_ms:.0f} ms of CPU"
    )
    is_correct = True
    for name in arguments.only:
        with run_cluster(directory, arguments) as cutwise:
            cutwise.connection.execute("SET statement_timeout = '20s'")
            try:
                rows, timing = cutwise.time_query(QUERY.format(join=JOINS[name]))
                ratio = timing.cpu_ms / reference_timing.cpu_ms
                outcome = f"{timing.cpu_ms:.0f} ms, ratio {ratio:.2f}"
            except psycopg.Error as error:
                rows, outcome = [], f"error {error.sqlstate}"
        is_correct &= rows == expected
        print(f"{name}: {outcome}, correct: {rows == expected}", flush=True)
    return is_correct


def main() -> None:
    arguments = parse_arguments()
    with tempfile.TemporaryDirectory(prefix="cutwise-range-") as directory:
        sys.exit(0 if run_benchmark(Path(directory), arguments) else 1)


if __name__ == "__main__":
    main()
