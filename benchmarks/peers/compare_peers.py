"""Time first runs on cutwise, ClickHouse and PostgreSQL over the same kernel-shaped links.

Needs root, and a bundle from `cutwise generate bundle`. One system runs at a time, and every answer
is checked against the bundle. docs/benchmarks.md has the method.
"""

import argparse
import contextlib
import json
import math
import signal
import sys
import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

import psycopg
from network import LinkBytes, Network
from peer_report import Sample, print_report, write_samples
from rewrites import Client, Dialect, Gather, Rewriter, Rows, Statement, list_rewrites
from systems import Deployment, System, run_clickhouse, run_cutwise, run_postgres
from tables import (
    LARGE_PINNED_TABLES,
    REPLICATED_TABLES,
    TABLES,
    count_rows,
    find_sort_column,
    list_homes,
)

Query = dict[str, Any]
Launcher = Callable[[Deployment], contextlib.AbstractContextManager[System]]


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bundle", type=Path, required=True)
    parser.add_argument(
        "--output",
        type=Path,
        required=True,
        help="the directory of each system's result file; the report includes earlier ones",
    )
    for name in ["cutwise", "clickhouse", "postgres"]:
        parser.add_argument(
            f"--{name}", type=Path, help="the server's executable; omit to skip it"
        )
    parser.add_argument("--only", metavar="CLASS", help="run one query class")
    parser.add_argument(
        "--run-count",
        type=int,
        default=3,
        help="each run has one query of every shape, and another client node",
    )
    parser.add_argument(
        "--idle-seconds",
        type=float,
        default=60,
        help="the time between the start of a cutwise cluster and its first query",
    )
    parser.add_argument(
        "--emulate-latency",
        action="store_true",
        help="delay the links of cutwise, but not those of the peers",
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


def check_answer(rows: Rows, query: Query) -> None:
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
        raise AssertionError(f"{query['id']}: {rows}, expected {query['expected']}")


def subtract_counts(after: LinkBytes, before: LinkBytes) -> LinkBytes:
    return {link: count - before[link] for link, count in after.items()}


def select_runs(
    queries: list[Query], query_class: str | None, run_count: int
) -> dict[str, list[Query]]:
    """Return one query of each shape that has a rewrite, for each of the busiest client nodes."""
    shape_queries = defaultdict(list)
    for query in queries:
        is_selected = query_class in (None, query["class"])
        if is_selected and list_rewrites(query["class"], query["shape"]):
            shape_queries[query["shape"]].append(query)
    if min(map(len, shape_queries.values()), default=0) < run_count:
        raise ValueError(f"the bundle needs {run_count} queries of each selected shape")
    client_counts = Counter(query["node"] for query in queries).most_common(run_count)
    return {
        node: [instances[index] for instances in shape_queries.values()]
        for index, (node, _) in enumerate(client_counts)
    }


def warm_up_peer(deployment: Deployment, dialect: Dialect, client: Client) -> None:
    """Open the connections between the peer's servers, and let each load its table definitions."""
    for home_table in [None, *LARGE_PINNED_TABLES]:
        for table in deployment.homes:
            column = find_sort_column(table)
            gather = Gather(table, column, order_and_limit=f"ORDER BY {column} LIMIT 1")
            client(Statement(dialect.format_gather(gather), home_table))


def time_query(
    deployment: Deployment, dialect: Dialect | None, client: Client, query: Query
) -> Sample:
    """A peer runs every rewrite of `query`, and the fastest counts. An error counts as infinite time."""

    def time_statement(build_statement: Callable[[], Statement]) -> Sample:
        bytes_before = deployment.network.read_sent_bytes()
        start_time = time.perf_counter()
        try:
            rows = client(build_statement())
        except (RuntimeError, psycopg.Error) as error:
            print(f"{query['id']} failed: {error}", file=sys.stderr)
            return Sample(query["id"], query["class"], query["shape"], math.inf, 0)
        seconds = time.perf_counter() - start_time
        link_bytes = subtract_counts(deployment.network.read_sent_bytes(), bytes_before)
        if dialect and query["class"] == "marginal":
            check_answer(
                [[len(rows)]],
                query
                | {"expected": [[count_rows(deployment.bundle, "failure_model")]]},
            )
        else:
            check_answer(rows, query)
        return Sample(
            query["id"],
            query["class"],
            query["shape"],
            seconds,
            max(link_bytes.values()),
        )

    if dialect is None:
        return time_statement(partial(Statement, query["sql"]))
    rewriter = Rewriter(query["sql"], dialect, client)
    samples = [
        time_statement(partial(rewrite, rewriter))
        for rewrite in list_rewrites(query["class"], query["shape"])
    ]
    return min(samples, key=lambda sample: sample.seconds)


def compare_shapers(network: Network, system: System, client: Client, sql: str) -> None:
    """Compare the bytes that cutwise charges for one query with the kernel's counts."""
    charged_before, sent_before = system.read_charged_bytes(), network.read_sent_bytes()
    start_time = time.perf_counter()
    client(Statement(sql))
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


def measure_system(
    deployment: Deployment,
    system: System,
    runs: dict[str, list[Query]],
    checks_shaper: bool,
) -> list[Sample]:
    samples = []
    for client_node, queries in runs.items():
        with system.open_client(client_node) as client:
            if system.dialect:
                warm_up_peer(deployment, system.dialect, client)
            for query in queries:
                samples.append(time_query(deployment, system.dialect, client, query))
                print(system.version, client_node, *samples[-1], file=sys.stderr)
            if checks_shaper and system.dialect is None:
                homes = ", ".join(f"'{home}'" for home in deployment.network.nodes[:4])
                for sql in [
                    f"SELECT * FROM readings WHERE cutwise_node IN ({homes})",
                    queries[0]["sql"],
                ]:
                    compare_shapers(deployment.network, system, client, sql)
    return samples


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    bundle = arguments.bundle.resolve()
    network = Network(json.loads((bundle / "topology.json").read_text()))
    queries = [
        json.loads(line) for line in (bundle / "queries.jsonl").read_text().splitlines()
    ]
    runs = select_runs(queries, arguments.only, arguments.run_count)
    homes = {
        table: list_homes(bundle, table)
        for table in TABLES
        if table not in REPLICATED_TABLES
    }
    launchers: dict[str, Launcher] = {
        "cutwise": partial(
            run_cutwise,
            idle_seconds=arguments.idle_seconds,
            emulates_latency=arguments.emulate_latency,
        ),
        "clickhouse": run_clickhouse,
        "postgres": run_postgres,
    }
    arguments.output.mkdir(parents=True, exist_ok=True)
    for name, launch in launchers.items():
        program = getattr(arguments, name)
        if program is None:
            continue
        with (
            tempfile.TemporaryDirectory(prefix="cutwise-peers-") as directory,
            network.create_namespaces(),
        ):
            deployment = Deployment(
                network, bundle, homes, list(runs), program.absolute(), Path(directory)
            )
            with launch(deployment) as system:
                samples = measure_system(
                    deployment, system, runs, arguments.check_shaper
                )
                write_samples(
                    arguments.output / f"{name}.json", system.version, samples
                )
    print_report(arguments.output)


if __name__ == "__main__":
    main()
