#!/usr/bin/env python3
"""Times the refusal of queries that no plan finishes in a minute, beside a stream of small queries.

The exit status is 1 if such a query gets another outcome than SQLSTATE 54000.
"""

import argparse
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from background import wait_until_idle
from cluster import Cluster
from machines import start_local_nodes
from measure import submit_query
from mesh import generate_mesh
from report import format_distribution

IDLE_SECONDS = 15
TIMEOUT_SECONDS = 20
FEEDERS_PER_NODE = 4
COLUMNS = "(feeder BIGINT, status BIGINT, amount BIGINT, token BIGINT, digest BIGINT)"
PAIRS = "readings a JOIN readings b USING (feeder)"
SMALL_QUERY = (
    "SELECT status, count(*) FROM readings WHERE status BETWEEN 1 AND {} GROUP BY 1"
)
# Nearly every row has status 0, which the statistics cannot tell.
QUERIES = {
    "all rows": "SELECT * FROM readings",
    "guessed filter": "SELECT * FROM readings WHERE status < 1",
    "distinct values": "SELECT count(DISTINCT token / 2 + digest / 2) FROM readings",
    "join without locality": """SELECT count(*) FROM readings a
        JOIN readings b ON a.token = b.digest""",
    "the same on guesses": """SELECT count(*) FROM readings a
        JOIN readings b ON a.token = b.digest WHERE a.status < 1 AND b.status < 1""",
    "window": """SELECT max(step) FROM (SELECT token - lag(token)
        OVER (PARTITION BY amount ORDER BY digest) AS step FROM readings WHERE status < 1) s""",
    "join output": f"SELECT a.token, b.token FROM {PAIRS}",
    "inner join": f"SELECT count(*) FROM {PAIRS} WHERE (a.amount + b.amount) % 7 = 3",
    "anti join": """SELECT count(*) FROM readings a WHERE NOT EXISTS
        (SELECT FROM readings b WHERE a.feeder = b.feeder AND a.token % (b.token + 1) = 5)""",
    "wide band": f"""SELECT sum((a.token / 2 + b.token / 2) % 7) FROM {PAIRS}
        WHERE b.amount BETWEEN a.amount AND a.amount + 100000""",
    "chain of joins": f"""SELECT count(*) FROM {PAIRS} JOIN readings c USING (feeder)
        WHERE (a.amount + b.amount + c.amount) % 7 = 3
        AND a.amount < 20000 AND b.amount < 20000 AND c.amount < 20000""",
    "costly expression": f"""SELECT max(md5((a.token / 2 + b.token / 2)::text)) FROM {PAIRS}
        WHERE a.amount < 40000 AND b.amount < 40000""",
}


def write_bundle(bundle: Path, arguments: argparse.Namespace) -> None:
    """The digests of a node are the tokens of the previous one."""
    seed, row_count = arguments.seed, arguments.rows
    mesh = generate_mesh(arguments.binary, bundle, "mesh", arguments.nodes, seed)
    (bundle / "schema.sql").write_text(f"CREATE TABLE readings {COLUMNS};")
    rng = np.random.default_rng(seed)
    tokens = rng.integers(0, 1 << 62, (mesh.node_count, row_count))
    rows = np.arange(row_count)
    for index, node in enumerate(mesh.names):
        columns = {
            "feeder": FEEDERS_PER_NODE * index + rows % FEEDERS_PER_NODE,
            "status": np.where(rows < 1000, rows, 0),
            "amount": rng.integers(0, 1_000_000, row_count),
            "token": tokens[index],
            "digest": rng.permutation(tokens[index - 1]),
        }
        (bundle / "data" / node).mkdir(parents=True)
        pq.write_table(pa.table(columns), bundle / "data" / node / "readings.parquet")


def run_small_queries(cluster: Cluster, is_stopped: threading.Event) -> list[float]:
    latencies: list[float] = []
    with cluster.connect_to_node(max(cluster.nodes)) as connection:
        while not is_stopped.wait(0.1):
            status_count, start_time = 1 + len(latencies) % 50, time.monotonic()
            rows = connection.execute(SMALL_QUERY.format(status_count)).fetchall()
            latencies.append(time.monotonic() - start_time)
            if [count for _, count in rows] != [len(cluster.nodes)] * status_count:
                raise ValueError(f"a small query returned {rows}")
    return latencies


def time_refusals(cluster: Cluster) -> bool:
    """Returns whether every query was refused."""
    outcomes = []
    for name, sql in QUERIES.items():
        with cluster.connect_to_node(min(cluster.nodes)) as connection:
            result, seconds = submit_query(connection, {"sql": sql}, time.monotonic())
        outcome = result.sqlstate if isinstance(result, psycopg.Error) else "answered"
        print(f"{name:22} {seconds:5.2f} s {outcome}: {result}", flush=True)
        outcomes.append(outcome)
    return set(outcomes) == {"54000"}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--binary", type=Path, default="target/release/cutwise")
    add("--nodes", type=int, default=8)
    add("--rows", type=int, default=10_000_000, help="on each node")
    add("--seed", type=int, default=1)
    add("--base-port", type=int, default=21000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        bundle, data_directory = Path(directory, "bundle"), Path(directory, "nodes")
        write_bundle(bundle, arguments)
        with (
            start_local_nodes(
                arguments.binary, bundle, data_directory, arguments.base_port
            ) as manifest_path,
            ThreadPoolExecutor() as threads,
        ):
            cluster = Cluster(manifest_path, [], TIMEOUT_SECONDS)
            cluster.bind_large_nodes(bundle)
            print(wait_until_idle(cluster, IDLE_SECONDS, cluster.wait_until_ready()))
            is_stopped = threading.Event()
            latencies = threads.submit(run_small_queries, cluster, is_stopped)
            try:
                are_refused = time_refusals(cluster)
            finally:
                is_stopped.set()
            print(
                f"Small queries, in seconds: {format_distribution(latencies.result())}"
            )
    sys.exit(not are_refused)


if __name__ == "__main__":
    main()
