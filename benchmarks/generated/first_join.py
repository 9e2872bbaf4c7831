#!/usr/bin/env python3
"""Times joins of two fragmented tables on undeclared keys, and checks the answers.

Each key is on one node in both tables, except that one in a thousand is on two different nodes.
"""

import argparse
import json
import subprocess
import tempfile
import time
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from background import wait_until_idle
from cluster import Cluster, start_cluster

TABLES = ["parts", "uses"]
COLUMNS = "clustered BIGINT, random BIGINT, other_random BIGINT"
MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
SELECTIVE_MODULUS = 1009
IDLE_SECONDS = 15


def write_bundle(arguments: argparse.Namespace, bundle: Path) -> None:
    bundle.mkdir()
    topology = bundle / "topology.json"
    options = ["--kind=mesh", f"--nodes={arguments.nodes}", f"--output={topology}"]
    subprocess.run([arguments.binary, "generate", "topology", *options], check=True)
    statements = [f"CREATE TABLE {table} ({COLUMNS});" for table in TABLES]
    (bundle / "schema.sql").write_text("\n".join(statements))
    for index, node in enumerate(json.loads(topology.read_text())["nodes"]):
        (directory := bundle / "data" / node["id"]).mkdir(parents=True)
        ids = np.arange(index * arguments.keys, (index + 1) * arguments.keys)
        for table in TABLES:
            hashes = ids.view(np.uint64) * MULTIPLIER
            hashes = ((hashes ^ (hashes >> np.uint64(31))) * MULTIPLIER).view(np.int64)
            columns = {"clustered": ids, "random": hashes, "other_random": hashes}
            pq.write_table(pa.table(columns), directory / f"{table}.parquet")
            ids[::1000] = (ids[::1000] + arguments.keys) % (
                arguments.nodes * arguments.keys
            )


def time_join(
    cluster: Cluster, key_count: int, column: str, modulus: int, label: str
) -> None:
    condition = f"parts.clustered % {modulus} = 0" if modulus > 1 else "true"
    query = f"SELECT count(*) FROM uses JOIN parts USING ({column}) WHERE {condition}"
    with cluster.connect_to_node(min(cluster.nodes)) as connection:
        start_time, start_cpu = time.monotonic(), cluster.read_cpu_seconds()
        [(actual,)] = connection.execute(query).fetchall()
        seconds, end_cpu = time.monotonic() - start_time, cluster.read_cpu_seconds()
    if actual != (expected := len(range(0, key_count, modulus))):
        raise RuntimeError(f"{query}: expected {expected}, got {actual}")
    cpu_seconds = max(end_cpu[node] - start_cpu[node] for node in end_cpu)
    print(
        f"{column:13} 1 in {modulus:<5} {label:16} {seconds:6.2f} s,"
        f" {cpu_seconds:5.2f} s of CPU on the busiest node",
        flush=True,
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default="target/release/cutwise")
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--keys", type=int, default=2_000_000, help="on each node")
    parser.add_argument(
        "--set", action="append", default=[], help="a SET command's argument"
    )
    parser.add_argument("--base-port", type=int, default=26000)
    arguments = parser.parse_args()
    key_count = arguments.nodes * arguments.keys
    joins = [("clustered", 1), ("random", 1), ("other_random", SELECTIVE_MODULUS)]
    with tempfile.TemporaryDirectory() as directory:
        bundle, nodes = Path(directory, "bundle"), Path(directory, "nodes")
        write_bundle(arguments, bundle)
        for labels in [["first", "second"], ["after a restart"]]:
            with start_cluster(
                arguments.binary, bundle, nodes, arguments.base_port
            ) as manifest:
                cluster = Cluster(
                    manifest, ["cutwise.max_query_time = '5min'", *arguments.set]
                )
                if len(labels) > 1:
                    print(wait_until_idle(cluster, IDLE_SECONDS, time.monotonic()))
                for column, modulus in joins:
                    for label in labels:
                        time_join(cluster, key_count, column, modulus, label)


if __name__ == "__main__":
    main()
