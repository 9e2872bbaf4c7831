#!/usr/bin/env python3
"""Measures tree packing on real node processes. Needs pyarrow.

Nodes hold aligned vectors of random 60-bit values, and a query asks for their minimum at each
position. That message merges completely and cannot be compressed, so its cost is known exactly.
"""

import argparse
import json
import random
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import pyarrow
import pyarrow.parquet

VALUE_BITS = 60
BYTES_PER_ROUND = 1250
BURST_QUERY_COUNT = 30
# The planner avoids the links that the first query used until their flooded loads expire.
LOAD_DECAY_SECONDS = 8


def write_bundle(directory: Path, topology_text: str, length: int) -> None:
    """Puts a vector on every node with at least two links, and on the ends of a line."""
    topology = json.loads(topology_text)
    degrees = Counter(
        link[end] for link in topology["links"] for end in ("source", "target")
    )
    homes = sorted(
        node for node in degrees if degrees[node] > 1 or max(degrees.values()) == 2
    )
    generator = random.Random(1)
    vectors = [
        [generator.getrandbits(VALUE_BITS) for _ in range(length)] for _ in homes
    ]
    for home, vector in zip(homes, vectors, strict=True):
        (directory / "data" / home).mkdir(parents=True)
        table = pyarrow.table({"k": list(range(length)), "x": vector})
        pyarrow.parquet.write_table(
            table, directory / "data" / home / "vectors.parquet"
        )
    minimums = list(enumerate(map(min, *vectors)))
    clients = (
        homes[-BURST_QUERY_COUNT:] if len(homes) >= BURST_QUERY_COUNT else homes[-1:]
    )
    queries: list[dict[str, Any]] = []
    for index in range(len(clients) + 1):
        sql = f"SELECT k, MIN(x) FROM vectors WHERE k >= {index} GROUP BY k"
        queries.append({"class": "heavy", "sql": sql, "expected": minimums[index:]})
        sql = f"SET cutwise.tree_packing = off; {sql}"
        queries.append({"class": "unpacked", "sql": sql, "expected": minimums[index:]})
    for index in range(200):
        sql = f"SELECT COUNT(*) FROM vectors WHERE k < {index}"
        queries.append(
            {"class": "small", "sql": sql, "expected": [[index * len(homes)]]}
        )
    with (directory / "queries.jsonl").open("w") as file:
        for index, query in enumerate(
            sorted(queries, key=lambda query: query["class"])
        ):
            print(
                json.dumps(
                    {"id": index, "node": clients[index % len(clients)], **query}
                ),
                file=file,
            )
    (directory / "topology.json").write_text(topology_text)
    schema = (
        f"CREATE TABLE vectors (k BIGINT, x BIGINT) WITH (nodes = '{','.join(homes)}');"
    )
    (directory / "schema.sql").write_text(schema)


@contextmanager
def start_cluster(
    arguments: argparse.Namespace, kind: str, node_count: int, length: int
) -> Iterator[Path]:
    with tempfile.TemporaryDirectory() as name:
        directory = Path(name)
        generate = [
            arguments.cutwise,
            "generate",
            "topology",
            f"--kind={kind}",
            f"--nodes={node_count}",
        ]
        write_bundle(directory, subprocess.check_output(generate, text=True), length)
        command = [arguments.cutwise, "cluster", "up", f"--bundle={directory}"]
        command += [
            f"--data-dir={directory / 'cluster'}",
            f"--base-port={arguments.base_port}",
        ]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as cluster:
            try:
                if cluster.stdout is None or not cluster.stdout.readline():
                    raise SystemExit("the cluster failed to start")
                run_bench(arguments, directory, "heavy", "--scenario=shapes")
                time.sleep(LOAD_DECAY_SECONDS)
                yield directory
            finally:
                cluster.terminate()


def run_bench(
    arguments: argparse.Namespace, directory: Path, query_class: str, *options: str
) -> Any:
    output = directory / f"{query_class}.json"
    command = [
        arguments.cutwise,
        "bench",
        f"--bundle={directory}",
        f"--only={query_class}",
    ]
    command += [f"--cluster={directory / 'cluster'}", f"--output={output}", *options]
    result = subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False)
    if result.returncode != 0:
        raise SystemExit(result.stdout)
    return json.loads(output.read_text())[0]


def measure_rounds(arguments: argparse.Namespace) -> None:
    entry_count = 600
    length = entry_count * BYTES_PER_ROUND * 8 // VALUE_BITS
    for kind, known_rounds in [("line", 602), ("ring", 302), ("clique", 201)]:
        with start_cluster(arguments, kind, 4, length) as directory:
            report = run_bench(
                arguments, directory, "heavy", "--scenario=rounds", "--skip-queries=1"
            )
        query = report["queries"][0]
        print(
            f"{kind}: {query['analysis']['measured_rounds']:.0f} rounds, known count {known_rounds}, "
            f"{query['latency_seconds']:.2f} s"
        )


def measure_burst(arguments: argparse.Namespace) -> None:
    length = 20_000
    with (
        start_cluster(arguments, "mesh", 32, length) as directory,
        ThreadPoolExecutor() as executor,
    ):
        small = executor.submit(
            run_bench, arguments, directory, "small", "--scenario=peak", "--duration=10"
        )
        heavy = run_bench(
            arguments, directory, "heavy", "--scenario=burst", "--skip-queries=1"
        )
        small_p99 = small.result()["overall"]["p99"]
        unpacked = run_bench(arguments, directory, "unpacked", "--scenario=burst")
    # A node with two links sends its vector for every query but its own.
    optimum_bytes = (BURST_QUERY_COUNT - 1) * length * VALUE_BITS / 8 / 2
    for name, report in [("packed", heavy), ("shortest-path", unpacked)]:
        print(
            f"burst on {name} trees: {report['overall']['max']:.1f} s; busiest link "
            f"{report['links']['busiest_bytes'] / optimum_bytes:.2f} times the optimum"
        )
    print(f"small queries beside the packed burst: p99 {small_p99:.2f} s")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--cutwise", default="target/release/cutwise")
    parser.add_argument("--base-port", type=int, default=10000)
    arguments = parser.parse_args()
    measure_rounds(arguments)
    measure_burst(arguments)


if __name__ == "__main__":
    main()
