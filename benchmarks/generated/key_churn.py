#!/usr/bin/env python3
"""Measures the upkeep of a holder index while every node adds join values and deletes as many.

One new key in ten is shared with a neighbour. Each minute has one half with joins, whose answers are
checked, and one without, in which the CPU time is that of the writes and the upkeep.
"""

import argparse
import json
import statistics
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Event

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from background import wait_until_idle
from cluster import Cluster, start_cluster

TABLES = ["faults", "acks"]
# The first keys of each node are never deleted, and only they are counted.
STABLE_KEY_COUNT = 1000
NODE_KEY_SPACE = 10**9
HALF_SECONDS = 30
JOIN = "SELECT sum(faults.weight * acks.weight) FROM faults JOIN acks USING (id)"


def write_bundle(arguments: argparse.Namespace, bundle: Path) -> dict[str, str]:
    """Returns one neighbour of each node."""
    bundle.mkdir()
    path = bundle / "topology.json"
    options = ["--kind=mesh", f"--nodes={arguments.nodes}", f"--output={path}"]
    subprocess.run([arguments.binary, "generate", "topology", *options], check=True)
    statements = [
        f"CREATE TABLE {name} (id BIGINT, weight INTEGER);" for name in TABLES
    ]
    (bundle / "schema.sql").write_text("\n".join(statements))
    topology = json.loads(path.read_text())
    offsets = np.arange(arguments.keys)
    weights = (offsets < STABLE_KEY_COUNT).astype(np.int32)
    for index, name in enumerate(sorted(node["id"] for node in topology["nodes"])):
        (directory := bundle / "data" / name).mkdir(parents=True)
        rows = pa.table({"id": index * NODE_KEY_SPACE + offsets, "weight": weights})
        for table in TABLES:
            pq.write_table(rows, directory / f"{table}.parquet")
    neighbours = {link["source"]: link["target"] for link in topology["links"]}
    return {link["target"]: link["source"] for link in topology["links"]} | neighbours


def replace_keys(
    cluster: Cluster, nodes: tuple[str, str], arguments: argparse.Namespace, stop: Event
) -> None:
    """Writes once a second on the first of `nodes`, and shares keys with the second."""
    base, other_base = (
        sorted(cluster.nodes).index(name) * NODE_KEY_SPACE for name in nodes
    )
    step, offset, start_time = arguments.rate // arguments.nodes, 0, time.monotonic()
    with cluster.connect_to_node(nodes[0]) as connection:
        connection.execute("SET cutwise.scope = 'local'")
        while not stop.wait(start_time + offset / step - time.monotonic()):
            first, offset = arguments.keys + offset, offset + step
            series = f"generate_series({first}::bigint, {first + step - 1}) AS i"
            owner = f"CASE WHEN i % 10 = 0 THEN {other_base} ELSE {base} END"
            connection.execute(f"INSERT INTO faults SELECT {base} + i, 0 FROM {series}")
            connection.execute(f"INSERT INTO acks SELECT {owner} + i, 0 FROM {series}")
            for table, start in [
                ("faults", base),
                ("acks", base),
                ("acks", other_base),
            ]:
                low = start + STABLE_KEY_COUNT
                connection.execute(
                    f"DELETE FROM {table} WHERE id >= {low} AND id < {low + offset}"
                )


def measure_minute(cluster: Cluster, label: str) -> None:
    durations, deadline = [], time.monotonic() + HALF_SECONDS
    with cluster.connect_to_node(min(cluster.nodes)) as connection:
        while (start_time := time.monotonic()) < deadline:
            [(actual,)] = connection.execute(JOIN).fetchall()
            durations.append(time.monotonic() - start_time)
            if actual != (expected := STABLE_KEY_COUNT * len(cluster.nodes)):
                raise RuntimeError(f"{JOIN}: expected {expected}, got {actual}")
            time.sleep(1.7)
    start_cpu = cluster.read_cpu_seconds()
    time.sleep(HALF_SECONDS)
    cpu_seconds = max(
        end - start_cpu[name] for name, end in cluster.read_cpu_seconds().items()
    )
    memory_bytes = max(
        cluster.read_metric(name, "holder_index_bytes") for name in cluster.nodes
    )
    print(
        f"{label:10} join median {statistics.median(durations):.3f} s, maximum {max(durations):.3f} s;"
        f" {cpu_seconds / HALF_SECONDS:.1%} of a core and {memory_bytes / 1e6:.1f} MB on the busiest node",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default="target/release/cutwise")
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--keys", type=int, default=100_000, help="on each node")
    parser.add_argument(
        "--rate", type=int, default=20_000, help="new keys a second, over all nodes"
    )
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
            for writer in writers:
                writer.result()


if __name__ == "__main__":
    main()
