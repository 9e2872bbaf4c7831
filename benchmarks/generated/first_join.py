#!/usr/bin/env python3
"""Times joins of two fragmented tables on undeclared keys, and checks the answers.

Each key is on one node in both tables, except that one in a thousand is on two different nodes.
Each join runs twice after the load, after a crash, after a restart of all nodes, and after a blackout
that leaves two nodes off.
"""

import argparse
import itertools
import json
import os
import signal
import subprocess
import tempfile
import time
from pathlib import Path

import networkx
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from background import wait_until_idle
from cluster import Cluster
from machines import start_local_nodes
from mesh import Mesh

TABLES = ["parts", "uses"]
MULTIPLIER = np.uint64(0x9E3779B97F4A7C15)
# The join on each column keeps one in this many keys.
MODULI = {"clustered": 1, "random": 1, "other_random": 1009}
IDLE_SECONDS = 25
STARTUP_SECONDS = 10


def write_bundle(arguments: argparse.Namespace, bundle: Path) -> None:
    bundle.mkdir()
    topology = bundle / "topology.json"
    options = [
        f"--kind={arguments.kind}",
        f"--nodes={arguments.nodes}",
        f"--output={topology}",
    ]
    subprocess.run([arguments.binary, "generate", "topology", *options], check=True)
    names = sorted({"clustered", *arguments.columns})
    definitions = ", ".join(f"{name} BIGINT" for name in names)
    statements = [f"CREATE TABLE {table} ({definitions});" for table in TABLES]
    (bundle / "schema.sql").write_text("\n".join(statements))
    for index, node in enumerate(json.loads(topology.read_text())["nodes"]):
        (directory := bundle / "data" / node["id"]).mkdir(parents=True)
        ids = np.arange(index * arguments.keys, (index + 1) * arguments.keys)
        for table in TABLES:
            hashes = ids.view(np.uint64) * MULTIPLIER
            hashes = ((hashes ^ (hashes >> np.uint64(31))) * MULTIPLIER).view(np.int64)
            columns = {name: ids if name == "clustered" else hashes for name in names}
            pq.write_table(pa.table(columns), directory / f"{table}.parquet")
            ids[::1000] = (ids[::1000] + arguments.keys) % (
                arguments.nodes * arguments.keys
            )


def time_join(cluster: Cluster, key_count: int, column: str, label: str) -> None:
    modulus = MODULI[column]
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
        f"{column:13} 1 in {modulus:<5} {label:18} {seconds:6.2f} s,"
        f" {cpu_seconds:5.2f} s of CPU on the busiest node",
        flush=True,
    )


def choose_victims(bundle: Path) -> list[str]:
    """Returns two nodes, or else one, that are no neighbours and that leave the mesh connected."""
    mesh = Mesh(bundle / "topology.json")
    nodes = [node for node in mesh.graph if mesh.names[node] != min(mesh.names)]
    nodes.sort(key=lambda node: -len(mesh.graph[node]))
    return next(
        [mesh.names[node] for node in victims]
        for count in (2, 1)
        for victims in itertools.combinations(nodes, count)
        if not mesh.graph.subgraph(victims).edges
        and networkx.is_connected(networkx.restricted_view(mesh.graph, victims, []))
    )


def kill_nodes(cluster: Cluster, names: list[str]) -> None:
    for name in names:
        os.kill(cluster.nodes.pop(name)["pid"], signal.SIGKILL)


def declare_lost(cluster: Cluster, names: list[str]) -> None:
    time.sleep(STARTUP_SECONDS)
    with cluster.connect_to_node(min(cluster.nodes)) as connection:
        connection.execute(f"ALTER CLUSTER DECLARE LOST '{','.join(names)}'")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default="target/release/cutwise")
    parser.add_argument("--nodes", type=int, default=16)
    parser.add_argument("--kind", default="mesh", help="of the topology")
    parser.add_argument("--columns", nargs="+", choices=MODULI, default=list(MODULI))
    parser.add_argument("--keys", type=int, default=2_000_000, help="on each node")
    parser.add_argument(
        "--set", action="append", default=[], help="a SET command's argument"
    )
    parser.add_argument("--base-port", type=int, default=26000)
    arguments = parser.parse_args()
    key_count = arguments.nodes * arguments.keys

    def time_joins(cluster: Cluster, event: str) -> None:
        for column, run in itertools.product(arguments.columns, ["first", "second"]):
            time_join(cluster, key_count, column, f"{event}, {run}")

    with tempfile.TemporaryDirectory() as directory:
        bundle, nodes = Path(directory, "bundle"), Path(directory, "nodes")
        write_bundle(arguments, bundle)
        victims = choose_victims(bundle)
        for event in ["load", "restart", "blackout"]:
            with start_local_nodes(
                arguments.binary, bundle, nodes, arguments.base_port
            ) as manifest:
                cluster = Cluster(
                    manifest, ["cutwise.content_cache = off", *arguments.set]
                )
                if event == "blackout":
                    kill_nodes(cluster, victims)
                    declare_lost(cluster, victims)
                else:
                    ready_time = cluster.wait_until_ready()
                if event == "load":
                    print(wait_until_idle(cluster, IDLE_SECONDS, ready_time))
                    logs = "".join(map(Path.read_text, nodes.glob("cluster-logs/*")))
                    print(f"Link failures: {logs.count('link is down')}")
                time_joins(cluster, event)
                if event == "load":
                    kill_nodes(cluster, victims[:1])
                    time_joins(cluster, "crash")
                time.sleep(STARTUP_SECONDS)
                kill_nodes(cluster, list(cluster.nodes))


if __name__ == "__main__":
    main()
