#!/usr/bin/env python3
"""Times aggregates over a path of large pinned tables, and checks every answer.

The mesh is a ladder, so a cut of two links lies between any two tables. Later aggregates reuse
the messages that they share with the first.
"""

import argparse
import json
import time
from pathlib import Path

import numpy as np
import numpy.typing as npt
import pyarrow as pa
import pyarrow.parquet as pq
from cluster import Cluster, start_cluster

CLASS_COUNT = 8
AGGREGATES = {"count": "count(*)", "sum": "sum(t1.weight)", "max": "max(t1.weight)"}


def draw_table(
    arguments: argparse.Namespace, index: int
) -> list[npt.NDArray[np.int64]]:
    """Returns the indexes of the keys `source` and `target`, and `weight`."""
    rng = np.random.default_rng([arguments.seed, index])
    bounds = [arguments.keys, arguments.keys, 1000]
    return [rng.integers(0, bound, arguments.rows) for bound in bounds]


def write_bundle(arguments: argparse.Namespace, bundle: Path) -> None:
    keys = pa.array(range(arguments.keys))
    if arguments.key_type == "sparse":
        rng = np.random.default_rng(arguments.seed)
        keys = pa.array(rng.choice(1 << 40, arguments.keys, replace=False))
    elif arguments.key_type == "text":
        keys = pa.array(f"meter_{index}" for index in range(arguments.keys))
    key_type = "TEXT" if arguments.key_type == "text" else "BIGINT"
    names = [f"s{index:03}" for index in range(2 * arguments.tables)]
    pairs = [*zip(names[::2], names[1::2]), *zip(names, names[2:])]
    statements = []
    for index, home in enumerate(names[::2]):
        sources, targets, weights = draw_table(arguments, index)
        columns = {
            "source": keys.take(sources),
            "target": keys.take(targets),
            "class": sources % CLASS_COUNT,
            "weight": weights,
        }
        (bundle / "data" / home).mkdir(parents=True)
        pq.write_table(pa.table(columns), bundle / f"data/{home}/t{index}.parquet")
        statements.append(
            f"CREATE TABLE t{index} (source {key_type}, target {key_type}, "
            f"class INTEGER, weight INTEGER) WITH (nodes = '{home}');"
        )
    links = [
        {"source": source, "target": target, "bandwidth_bps": 2e6, "latency_ms": 5}
        for source, target in pairs
    ]
    topology = {"nodes": [{"id": name} for name in names], "links": links}
    (bundle / "topology.json").write_text(json.dumps(topology))
    (bundle / "schema.sql").write_text("\n".join(statements))


def compute_expected(arguments: argparse.Namespace, name: str) -> list[float]:
    """Passes messages from the last table to the first. Zero stands for no path."""
    message = np.ones(arguments.keys)
    for index in reversed(range(arguments.tables)):
        sources, targets, weights = draw_table(arguments, index)
        values = message[targets] * (weights if index == 1 and name != "count" else 1)
        groups = sources if index else sources % CLASS_COUNT
        message = np.zeros(arguments.keys)
        (np.maximum if name == "max" else np.add).at(message, groups, values)
    return [float(value) for value in message[:CLASS_COUNT]]


def time_query(arguments: argparse.Namespace, cluster: Cluster, name: str) -> None:
    joins = " ".join(
        f"JOIN t{index} ON t{index}.source = t{index - 1}.target"
        for index in range(1, arguments.tables)
    )
    query = f"SELECT t0.class, {AGGREGATES[name]} FROM t0 {joins} GROUP BY 1 ORDER BY 1"
    with cluster.connect_to_node("s001") as connection:
        start_time, start_cpu = time.monotonic(), cluster.read_cpu_seconds()
        actual = [float(value) for _, value in connection.execute(query)]
        seconds, end_cpu = time.monotonic() - start_time, cluster.read_cpu_seconds()
        if arguments.explain:
            for (line,) in connection.execute(f"EXPLAIN ANALYZE {query}"):
                print(line)
    np.testing.assert_allclose(actual, compute_expected(arguments, name), rtol=1e-10)
    row_nanoseconds = ", ".join(
        f"{1e9 * (end_cpu[home] - start_cpu[home]) / arguments.rows:.1f}"
        for home in sorted(cluster.nodes)[::2]
    )
    print(f"{name:5} {seconds:6.2f} s; CPU ns a row: {row_nanoseconds}", flush=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add = parser.add_argument
    add("--binary", type=Path, default="target/release/cutwise")
    add("--directory", type=Path, required=True, help="keeps the data between runs")
    add("--tables", type=int, default=4)
    add("--rows", type=int, default=35_000_000, help="of each table")
    add("--keys", type=int, default=200_000, help="of each join column")
    add("--key-type", choices=["dense", "sparse", "text"], default="dense")
    add("--aggregates", nargs="+", choices=AGGREGATES, default=list(AGGREGATES))
    add("--idle", type=float, default=10, help="seconds before the first query")
    add("--explain", action="store_true", help="print each plan after its run")
    add("--seed", type=int, default=1)
    add("--base-port", type=int, default=26000)
    arguments = parser.parse_args()
    parameters = ["key_type", "tables", "rows", "keys", "seed"]
    directory = arguments.directory / "-".join(
        str(getattr(arguments, name)) for name in parameters
    )
    bundle = directory / "bundle"
    if not bundle.exists():
        write_bundle(arguments, bundle)
    with start_cluster(
        arguments.binary, bundle, directory / arguments.binary.name, arguments.base_port
    ) as manifest_path:
        cluster = Cluster(manifest_path, [])
        cluster.bind_large_nodes(bundle)
        time.sleep(arguments.idle)
        for name in arguments.aggregates:
            time_query(arguments, cluster, name)


if __name__ == "__main__":
    main()
