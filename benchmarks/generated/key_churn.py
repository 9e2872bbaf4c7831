#!/usr/bin/env python3
"""Measures the upkeep of a holder index while every node adds join values and deletes as many.

One key in ten is shared with a neighbour. Each minute has one half with joins, whose answers are
checked, and one without. That half gives the cost of the writes and the upkeep together: the CPU time,
link traffic and index memory of the median and of the busiest node or link.
"""

import argparse
import json
import re
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

import duckdb
from background import wait_until_idle
from cluster import Cluster, start_cluster
from report import format_distribution

TABLES = ["faults", "acks"]
# The first keys of each node are never deleted, and only they are counted.
STABLE_KEY_COUNT = 1000
NODE_KEY_SPACE = 10**9
HALF_SECONDS = 30
JOIN_INTERVAL_SECONDS = 0.6
JOIN = "SELECT sum(faults.weight * acks.weight) FROM faults JOIN acks USING (id)"
RANDOM_KEY = (
    "(n % 2147483647) * (n % 2147483629) % 2147483587 * 1103515245 % 2147483579"
    " * 2147483648 + n % 2147483629 * 1664525 % 2147483629"
)
# The type of each kind of key, and its value for the number n.
KEY_KINDS = {
    "sequential": ("BIGINT", "n"),
    "random": ("BIGINT", RANDOM_KEY),
    "text": ("TEXT", "'fault-' || n"),
    "random_text": ("TEXT", "left(md5(n::text), 16)"),
}


def format_rows(table: str, indexes: list[int], ordinals: range, key_kind: str) -> str:
    """Returns a query for rows of the node `indexes[0]`, which shares keys with `indexes[1]`."""
    origin = f"CASE WHEN i % 10 = 0 AND i >= {STABLE_KEY_COUNT} THEN {indexes[TABLES.index(table)]} ELSE {indexes[0]} END"
    return (
        f"SELECT {KEY_KINDS[key_kind][1]} AS id, i AS ordinal, (i < {STABLE_KEY_COUNT})::integer AS weight"
        f" FROM (SELECT i, {origin} * {NODE_KEY_SPACE}::bigint + i AS n"
        f" FROM generate_series({ordinals[0]}::bigint, {ordinals[-1]}) AS series (i)) AS numbers"
    )


def write_bundle(arguments: argparse.Namespace, bundle: Path) -> dict[str, str]:
    """Returns one neighbour of each node."""
    bundle.mkdir()
    path = bundle / "topology.json"
    options = ["--kind=mesh", f"--nodes={arguments.nodes}", f"--output={path}"]
    subprocess.run([arguments.binary, "generate", "topology", *options], check=True)
    columns = f"id {KEY_KINDS[arguments.key_kind][0]}, ordinal BIGINT, weight INTEGER"
    statements = [f"CREATE TABLE {name} ({columns});" for name in TABLES]
    (bundle / "schema.sql").write_text("\n".join(statements))
    topology = json.loads(path.read_text())
    neighbours = {link["target"]: link["source"] for link in topology["links"]}
    neighbours |= {link["source"]: link["target"] for link in topology["links"]}
    for name, neighbour in neighbours.items():
        (directory := bundle / "data" / name).mkdir(parents=True)
        indexes = [sorted(neighbours).index(node) for node in (name, neighbour)]
        for table in TABLES:
            rows = format_rows(
                table, indexes, range(arguments.keys), arguments.key_kind
            )
            duckdb.execute(f"COPY ({rows}) TO '{directory / table}.parquet'")
    return neighbours


def replace_keys(
    cluster: Cluster, nodes: tuple[str, str], arguments: argparse.Namespace, stop: Event
) -> list[float]:
    """Writes once a second on the first of `nodes`, and shares keys with the second.

    Returns the latency of each INSERT.
    """
    indexes = [sorted(cluster.nodes).index(name) for name in nodes]
    step, offset, latencies = arguments.rate // arguments.nodes, 0, []
    with cluster.connect_to_node(nodes[0]) as connection:
        connection.execute("SET cutwise.scope = 'local'")
        start_time = time.monotonic() + indexes[0] / arguments.nodes
        while not stop.wait(start_time + offset / step - time.monotonic()):
            first, offset = arguments.keys + offset, offset + step
            for table in TABLES:
                rows = format_rows(
                    table, indexes, range(first, first + step), arguments.key_kind
                )
                insert_time = time.monotonic()
                connection.execute(f"INSERT INTO {table} {rows}")
                latencies.append(time.monotonic() - insert_time)
            for table in TABLES:
                connection.execute(
                    f"DELETE FROM {table} WHERE ordinal >= {STABLE_KEY_COUNT}"
                    f" AND ordinal < {STABLE_KEY_COUNT + offset}"
                )
    return latencies


def measure_joins(cluster: Cluster) -> str:
    rounds: list[float] = []
    durations, deadline = [], time.monotonic() + HALF_SECONDS
    with cluster.connect_to_node(min(cluster.nodes)) as connection:
        while (start_time := time.monotonic()) < deadline:
            [(actual,)] = connection.execute(JOIN).fetchall()
            durations.append(time.monotonic() - start_time)
            if actual != (expected := STABLE_KEY_COUNT * len(cluster.nodes)):
                raise RuntimeError(f"{JOIN}: expected {expected}, got {actual}")
            time.sleep(JOIN_INTERVAL_SECONDS)
            lines = connection.execute(f"EXPLAIN ANALYZE {JOIN}").fetchall()
            rounds += map(float, re.findall(r"Measured[^\d]*([\d.]+)", str(lines))[:1])
            time.sleep(JOIN_INTERVAL_SECONDS)
    return (
        f"join median {statistics.median(durations):.3f} s, maximum {max(durations):.3f} s;"
        f" rounds median {statistics.median(rounds):.0f}, maximum {max(rounds):.0f}"
    )


def measure_upkeep(cluster: Cluster) -> str:
    names = list(cluster.nodes)
    start_time, start_bytes = time.monotonic(), cluster.read_link_bytes(names)
    start_cpu = cluster.read_cpu_seconds()
    time.sleep(HALF_SECONDS)
    end_cpu = cluster.read_cpu_seconds()
    seconds, end_bytes = time.monotonic() - start_time, cluster.read_link_bytes(names)
    shares = [(end_cpu[name] - start_cpu[name]) / HALF_SECONDS for name in names]
    rates = [(end_bytes[link] - start_bytes[link]) / seconds for link in end_bytes]
    memory = [cluster.read_metric(name, "holder_index_bytes") for name in names]
    return (
        f"{statistics.median(shares):.1%} and {max(shares):.1%} of a core,"
        f" {statistics.median(rates) / 1e3:.1f} and {max(rates) / 1e3:.1f} kB/s,"
        f" {statistics.median(memory) / 1e6:.1f} and {max(memory) / 1e6:.1f} MB"
    )


def measure_minute(cluster: Cluster, label: str) -> None:
    print(f"{label:10} {measure_joins(cluster)}; {measure_upkeep(cluster)}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default="target/release/cutwise")
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--keys", type=int, default=100_000, help="on each node")
    parser.add_argument(
        "--rate", type=int, default=20_000, help="new keys a second, over all nodes"
    )
    parser.add_argument("--key-kind", choices=KEY_KINDS, default="sequential")
    parser.add_argument("--minutes", type=int, default=15)
    parser.add_argument("--base-port", type=int, default=26000)
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        bundle, nodes = Path(directory, "bundle"), Path(directory, "nodes")
        neighbours = write_bundle(arguments, bundle)
        with (
            start_cluster(
                arguments.binary, bundle, nodes, arguments.base_port
            ) as manifest,
            ThreadPoolExecutor(arguments.nodes) as pool,
        ):
            cluster, stop = Cluster(manifest, ["cutwise.content_cache = off"]), Event()
            print(wait_until_idle(cluster, 15, time.monotonic()))
            measure_minute(cluster, "no writes")
            writers = [
                pool.submit(replace_keys, cluster, pair, arguments, stop)
                for pair in neighbours.items()
            ]
            try:
                for minute in range(1, arguments.minutes + 1):
                    measure_minute(cluster, f"minute {minute}")
            finally:
                stop.set()
            latencies = [value for writer in writers for value in writer.result()]
            print(f"INSERT latency in seconds: {format_distribution(latencies)}")


if __name__ == "__main__":
    main()
