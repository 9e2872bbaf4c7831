#!/usr/bin/env python3
"""Measures a node's anonymous memory under statements that exceed its memory limit.

One of two nodes has all rows and runs on one core. docs/performance-operators.md has the results.
"""

import argparse
import contextlib
import itertools
import json
import os
import re
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import duckdb
import psycopg
from cluster import Cluster, start_on_one_core

HOME = "s000"
SCHEMA = """CREATE TABLE readings (id BIGINT, meter BIGINT, wh BIGINT, tag TEXT)
    WITH (nodes = 's000');"""
ROWS = """SELECT i AS id, i % 20000 AS meter, (hash(i) % 1e9::UBIGINT)::BIGINT AS wh,
    md5(i::TEXT) AS tag FROM range({row_count}) t (i)"""
SPILLING_QUERIES = [
    "SELECT count(*) FROM (SELECT 1 FROM {rows} r GROUP BY meter, wh HAVING count(*) > 1) d",
    """SELECT max(step) FROM (SELECT wh - lag(wh) OVER (PARTITION BY meter ORDER BY id) AS step
        FROM {rows} r) s""",
    "SELECT count(*), max(a.id - b.id) FROM {rows} a JOIN readings b ON a.wh = b.wh",
    "SELECT wh, id FROM {rows} r ORDER BY wh, id LIMIT 3 OFFSET 1000000",
]
TEXT_JOIN = """SELECT count(*), max(a.id + b.wh) FROM readings a JOIN readings b ON a.tag = b.tag
    WHERE a.id % 2 = 0"""
OVERSIZED_STATEMENTS = {
    "string_agg": "SELECT length(string_agg(repeat('x', 1000000), ',')) FROM generate_series(1, 10000)",
    "string_to_array": "SELECT cardinality(string_to_array(repeat('x', 60000000), NULL))",
    "wide_row": "SELECT "
    + ", ".join(f"repeat('x', {60_000_000 + index})" for index in range(100)),
    "split_to_table": "SELECT count(*) FROM regexp_split_to_table(repeat('x,', 30000000), ',')",
    "in_list": f"SELECT count(*) FROM readings WHERE id IN ({'1,' * 4_000_000}1)",
    "recursion": """WITH RECURSIVE t (s) AS (SELECT 'x'::TEXT UNION ALL SELECT s || s FROM t)
        SELECT max(length(s)) FROM t""",
    "whole_table": "SELECT * FROM readings a, generate_series(1, 100)",
}
SLOW_STATEMENTS = {
    "regexp_replace": "SELECT length(regexp_replace(repeat('a', 1000000), 'a*b|a', 'x', 'g'))",
    "like": "SELECT repeat('a', 3000000) LIKE '%' || repeat('a_', 20000) || 'b%'",
    "ln": "SELECT max(ln(('7' || i || '.' || repeat('3', 900))::NUMERIC)) FROM generate_series(1, 10000) i",
    "factorial": "SELECT max(length(factorial(30000 - i)::TEXT)) FROM generate_series(1, 10000) i",
    "sort": "SELECT max(tag), max(r) FROM (SELECT tag, rank() OVER (ORDER BY md5(tag)) AS r FROM readings) t",
}


def read_anonymous_mib(pid: int) -> float:
    [kibibytes] = re.findall(
        r"RssAnon:\s+(\d+)", Path(f"/proc/{pid}/status").read_text()
    )
    return int(kibibytes) / 1024


@contextlib.contextmanager
def measure_node(cluster: Cluster, label: str) -> Iterator[Counter[str]]:
    """Yields a counter for the outcomes, and prints it with the home's memory and CPU time."""
    outcomes: Counter[str] = Counter()
    is_finished, start_time = threading.Event(), time.monotonic()

    def sample_memory() -> float:
        peak_mib = 0.0
        while not is_finished.wait(0.002):
            peak_mib = max(peak_mib, read_anonymous_mib(cluster.nodes[HOME]["pid"]))
        return peak_mib

    with ThreadPoolExecutor() as threads:
        peak_mib = threads.submit(sample_memory)
        try:
            yield outcomes
            seconds = time.monotonic() - start_time
            time.sleep(1)
            cpu_seconds = -cluster.read_cpu_seconds()[HOME]
            time.sleep(1)
            cpu_seconds += cluster.read_cpu_seconds()[HOME]
        finally:
            is_finished.set()
    print(
        f"{label:16} {seconds:6.2f} s, {peak_mib.result():5.0f} MiB, "
        f"{cpu_seconds:4.0%} of a core a second later: {dict(outcomes)}",
        flush=True,
    )


def run_statement(
    cluster: Cluster, sql: str, timeout: str = "300s", expected: object = None
) -> str:
    """Returns "answered", "wrong" or a SQLSTATE."""
    session = {"node": HOME, "settings": [f"statement_timeout = '{timeout}'"]}
    with cluster.open_session(session) as connection:
        try:
            actual = connection.execute(sql.encode()).fetchall()
        except psycopg.Error as error:
            return str(error.sqlstate)
    return "answered" if expected in (None, actual) else "wrong"


def run_spilling_queries(
    cluster: Cluster, oracle: duckdb.DuckDBPyConnection, query_count: int
) -> None:
    """Runs `query_count` queries with different literals at once, and then `TEXT_JOIN`."""
    queries = [
        shape.format(rows=f"(SELECT * FROM readings WHERE id >= {index})")
        for index, shape in zip(range(query_count), itertools.cycle(SPILLING_QUERIES))
    ]
    expected = {sql: oracle.execute(sql).fetchall() for sql in [*queries, TEXT_JOIN]}

    def check_query(sql: str) -> str:
        return run_statement(cluster, sql, expected=expected[sql])

    with (
        measure_node(cluster, f"{query_count} at once") as outcomes,
        ThreadPoolExecutor(query_count) as threads,
    ):
        outcomes.update(threads.map(check_query, queries))
    with measure_node(cluster, "text_join") as outcomes:
        outcomes[check_query(TEXT_JOIN)] += 1


def write_bundle(bundle: Path, row_count: int) -> duckdb.DuckDBPyConnection:
    """Returns DuckDB with the same rows."""
    link = {"source": HOME, "target": "s001", "bandwidth_bps": 2e6, "latency_ms": 5}
    topology = {"nodes": [{"id": HOME}, {"id": "s001"}], "links": [link]}
    (bundle / "topology.json").write_text(json.dumps(topology))
    (bundle / "schema.sql").write_text(SCHEMA)
    (bundle / "data" / HOME).mkdir(parents=True)
    oracle = duckdb.connect()
    oracle.execute("SET enable_progress_bar = false")
    oracle.execute(f"CREATE TABLE readings AS {ROWS.format(row_count=row_count)}")
    oracle.table("readings").write_parquet(f"{bundle}/data/{HOME}/readings.parquet")
    return oracle


def main() -> None:
    scenarios = ["spilling", "oversized", "cancelled"]
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--binary", type=Path, default="target/release/cutwise")
    add("--memory-limit-mib", type=int, default=256)
    add("--rows", type=int, default=6_000_000)
    add("--queries", type=int, default=40, help="that spill at once")
    add("--scenarios", nargs="+", choices=scenarios, default=scenarios)
    add("--base-port", type=int, default=10000)
    arguments = parser.parse_args()
    os.environ["CUTWISE_MEMORY_LIMIT_MIB"] = str(arguments.memory_limit_mib)
    with tempfile.TemporaryDirectory() as name:
        bundle = Path(name)
        oracle = write_bundle(bundle, arguments.rows)
        with start_on_one_core(
            arguments.binary, bundle, arguments.base_port
        ) as cluster:
            if "spilling" in arguments.scenarios:
                run_spilling_queries(cluster, oracle, arguments.queries)
            for scenario, statements, timeout in [
                ("oversized", OVERSIZED_STATEMENTS, "30s"),
                ("cancelled", SLOW_STATEMENTS, "500ms"),
            ]:
                if scenario not in arguments.scenarios:
                    continue
                for label, sql in statements.items():
                    with measure_node(cluster, label) as outcomes:
                        outcomes[run_statement(cluster, sql, timeout)] += 1


if __name__ == "__main__":
    main()
