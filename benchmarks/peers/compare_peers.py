"""Time grid-wide queries on cutwise, ClickHouse and PostgreSQL over the same kernel-shaped links.

Needs root, and a bundle from `cutwise generate bundle`. The systems answer each query in turn, and
every answer is checked against the bundle. docs/performance-peers.md has the method and results.
"""

import argparse
import contextlib
import json
import math
import os
import signal
import statistics
import sys
import tempfile
import time
from collections import Counter, defaultdict
from pathlib import Path
from typing import Any, NamedTuple

from network import LinkBytes, Network
from rewrites import SHAPES, Rewriter
from systems import Deployment, Rows, System, run_clickhouse, run_cutwise, run_postgres

LAUNCHERS = {
    "cutwise": run_cutwise,
    "clickhouse": run_clickhouse,
    "postgres": run_postgres,
}
COORDINATOR_COUNT = 3
# For the mesh, SQL and HTTP, at the distances that `cutwise node` uses by default.
FIRST_PORTS = (16000, 17000, 18000)

Query = dict[str, Any]


class Sample(NamedTuple):
    seconds: float
    busiest_link_bytes: int


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bundle", type=Path, required=True)
    for name in LAUNCHERS:
        parser.add_argument(
            f"--{name}", type=Path, help="the server's executable; omit to skip it"
        )
    parser.add_argument(
        "--query-count", type=int, default=3, help="timed queries of each shape"
    )
    parser.add_argument(
        "--check-shaper",
        action="store_true",
        help="compare cutwise's link counters with the kernel's",
    )
    arguments = parser.parse_args()
    if arguments.check_shaper and not arguments.cutwise:
        parser.error("--check-shaper needs --cutwise")
    return arguments


def normalize_value(value: Any) -> tuple[str, float]:
    try:
        return "number", float(value)
    except (TypeError, ValueError):
        return f"text {value}", 0


def check_answer(rows: Rows, query: Query, system: System) -> None:
    def flatten_rows(rows: Rows) -> list[tuple[str, float]]:
        normalized = [[normalize_value(value) for value in row] for row in rows]
        return [
            value
            for row in (normalized if query["ordered"] else sorted(normalized))
            for value in row
        ]

    actual, expected = flatten_rows(rows), flatten_rows(query["expected"])
    if len(actual) != len(expected) or not all(
        left[0] == right[0] and math.isclose(left[1], right[1], rel_tol=1e-12)
        for left, right in zip(actual, expected, strict=True)
    ):
        raise AssertionError(
            f"{system.version}, {query['id']}: {rows}, expected {query['expected']}"
        )


def subtract_counts(after: LinkBytes, before: LinkBytes) -> LinkBytes:
    return {link: count - before[link] for link, count in after.items()}


def time_query(network: Network, system: System, node: str, query: Query) -> Sample:
    sql = query["sql"]
    if system.dialect is not None:
        sql = SHAPES[query["shape"]](Rewriter(sql, system.dialect))
    bytes_before = network.read_sent_bytes()
    start_time = time.perf_counter()
    rows = system.run_query(node, sql)
    seconds = time.perf_counter() - start_time
    check_answer(rows, query, system)
    return Sample(
        seconds, max(subtract_counts(network.read_sent_bytes(), bytes_before).values())
    )


def format_samples(samples: list[Sample]) -> str:
    seconds = [sample.seconds for sample in samples]
    link_bytes = statistics.median(sample.busiest_link_bytes for sample in samples)
    return f"{statistics.median(seconds):.3f} ({max(seconds):.3f}) s, {link_bytes / 1e3:.1f} kB"


def compare_systems(
    network: Network,
    systems: list[System],
    coordinators: list[str],
    queries: dict[str, list[Query]],
) -> None:
    """The first query of each shape builds indexes, and is reported separately."""
    samples: dict[str, list[list[Sample]]] = defaultdict(list)
    # Open the peers' connections from every coordinator.
    for system in systems:
        for node in coordinators:
            time_query(network, system, node, queries["faults_per_cause"][0])
    for shape, shape_queries in queries.items():
        for index, query in enumerate(shape_queries):
            node = coordinators[index % len(coordinators)]
            results = [time_query(network, system, node, query) for system in systems]
            print(
                shape,
                node,
                *(f"{result.seconds:.3f}" for result in results),
                file=sys.stderr,
            )
            rows = [
                f"`{shape}`",
                "All shapes",
                f"All shapes at {node}, link count {len(network.rates_bps[node])}",
            ]
            for row in rows if index > 0 else ["First query of each shape"]:
                samples[row].append(results)
    print(f"{len(network.nodes)} nodes, load {os.getloadavg()[0]:.0f}")
    print("Median (worst) latency, and the median bytes on the busiest link")
    print(f"| Queries | {' | '.join(system.version for system in systems)} |")
    print("| --- " * (len(systems) + 1) + "|")
    for row, row_samples in sorted(samples.items()):
        cells = [
            format_samples(list(column)) for column in zip(*row_samples, strict=True)
        ]
        print(f"| {row} | {' | '.join(cells)} |")


def compare_shapers(network: Network, system: System, node: str, sql: str) -> None:
    """Compare the bytes that cutwise charges for one query with the kernel's counts."""
    charged_before, sent_before = system.read_charged_bytes(), network.read_sent_bytes()
    start_time = time.perf_counter()
    system.run_query(node, sql)
    seconds = time.perf_counter() - start_time
    sent = subtract_counts(network.read_sent_bytes(), sent_before)
    charged = subtract_counts(system.read_charged_bytes(), charged_before)
    source, target = link = max(sent, key=lambda link: sent[link])
    print(
        f"{sql[:40]}...: {seconds:.2f} s. Busiest link: cutwise charged {charged[link]} bytes,"
        f" and the kernel sent {sent[link]}, which takes"
        f" {8 * sent[link] / network.rates_bps[source][target]:.2f} s."
        f" All links: {sum(charged.values())} charged, {sum(sent.values())} sent."
    )


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    bundle = arguments.bundle.resolve()
    network = Network(json.loads((bundle / "topology.json").read_text()))
    queries = [
        json.loads(line) for line in (bundle / "queries.jsonl").read_text().splitlines()
    ]
    client_counts = Counter(query["node"] for query in queries)
    coordinators = [node for node, _ in client_counts.most_common(COORDINATOR_COUNT)]
    selected_queries = {
        shape: [query for query in queries if query["shape"] == shape][
            : arguments.query_count + 1
        ]
        for shape in SHAPES
    }
    with contextlib.ExitStack() as cleanup:
        directory = Path(
            cleanup.enter_context(tempfile.TemporaryDirectory(prefix="cutwise-peers-"))
        )
        directory.chmod(0o711)
        cleanup.enter_context(network.create_namespaces())
        systems = []
        for index, (name, launch) in enumerate(LAUNCHERS.items()):
            if program := getattr(arguments, name):
                print(f"Starting {name}", file=sys.stderr)
                (directory / name).mkdir()
                ports = [port + index for port in FIRST_PORTS]
                deployment = Deployment(
                    network,
                    bundle,
                    coordinators,
                    program.absolute(),
                    directory / name,
                    *ports,
                )
                systems.append(cleanup.enter_context(launch(deployment)))
        compare_systems(network, systems, coordinators, selected_queries)
        if arguments.check_shaper:
            homes = ", ".join(f"'{home}'" for home in network.nodes[:4])
            for sql in [
                f"SELECT * FROM readings WHERE cutwise_node IN ({homes})",
                selected_queries["load_per_region"][0]["sql"],
            ]:
                compare_shapers(network, systems[0], coordinators[0], sql)


if __name__ == "__main__":
    main()
