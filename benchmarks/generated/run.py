#!/usr/bin/env python3
"""Draws a workload from a seed, runs it, checks every answer and lists the worst queries.

The exit status is 1 after a wrong answer, a refusal, any other error or a failed write.
benchmarks/generated/README.md describes the workload and the reference time.
"""

import argparse
import contextlib
import itertools
import json
import multiprocessing
import os
import signal
import string
import sys
import tempfile
from dataclasses import replace
from pathlib import Path
from random import Random

from background import IDLE_TIMEOUT_SECONDS, BackgroundWriter, wait_until_idle
from bundle import (
    MAX_REFERENCE_SECONDS,
    BundleOptions,
    write_bundle,
    write_data,
    write_definitions,
)
from cluster import Cluster, raise_file_limit, resolve_path
from full_size.expected import write_queries
from full_size.grid import is_full_size
from full_size.scenarios import DEFAULT_DURATION_SECONDS, SCENARIO_NAMES, ScenarioRunner
from machines import start_local_nodes
from measure import (
    Measurement,
    add_prediction,
    fetch_uncached_plan,
    measure_alone,
    measure_schedule,
)
from overlay import join_overlay
from reference import Record
from report import (
    PHASE_TITLES,
    add_comparisons,
    format_details,
    format_line,
    format_summary,
    write_results,
)
from writes import get_default_write_rate

OPEN_LOOP_QUERIES_PER_SECOND = 0.5
REFUSAL_SQLSTATES = ("53", "54000", "57014")


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    add = parser.add_argument_group("workload").add_argument
    add("--seed", type=int, default=1, help="draws everything")
    add("--nodes", type=int, default=16, help="the node count")
    add("--rows", type=int, default=2_000_000, help="rows of the largest fragment")
    add(
        "--fragmented-rows",
        type=int,
        help="rows of the largest table with several homes; twice --rows if None",
    )
    add(
        "--rows-per-node",
        type=int,
        default=0,
        help="repeat the rows of the fragmented fact tables until the mean node has this many",
    )
    add("--shapes", type=int, default=50, help="the number of query shapes")
    add("--cache", type=Path, default="target/generated", help="keeps each bundle")
    add(
        "--jobs",
        type=int,
        default=max(1, (os.cpu_count() or 1) // 4),
        help="processes that compute reference times",
    )
    add(
        "--generate-only",
        nargs="?",
        const="queries",
        choices=["schema", "data", "queries"],
        help="write the bundle up to this part, print its path and exit",
    )
    add("--bundle", type=Path, help="run this bundle instead of drawing one")
    add = parser.add_argument_group("full-size bundle, from full_grid.py").add_argument
    add("--scenario", nargs="+", choices=SCENARIO_NAMES, default=["first", "calm"])
    add(
        "--duration",
        type=float,
        default=DEFAULT_DURATION_SECONDS,
        help="seconds of each scenario but first",
    )
    add(
        "--start-at",
        type=float,
        help="with --cluster, the Unix time at which full_grid.py inject starts its faults",
    )
    add("--query-rate", type=float, help="replaces the ad-hoc queries a minute")
    add(
        "--windows",
        choices=["open", "closed"],
        default="open",
        help="whether most recent windows and panels include the concurrent writes",
    )
    add("--traces", type=int, default=8, help="of each scenario's slowest queries")
    add = parser.add_argument_group("cluster").add_argument
    add(
        "--binary",
        type=resolve_path,
        default="target/release/cutwise",
        help="any release",
    )
    add("--base-port", type=int, default=21000, help="each node takes four ports")
    add("--data-dir", type=Path, help="keeps the loaded data between runs")
    add("--cluster", type=Path, help="the cluster.json of a running cluster")
    add("--no-bind", action="store_true", help="let large nodes use every core")
    add("--bind-all", action="store_true", help="start every node on one core")
    add("--set", action="append", default=[], help="a session's NAME=VALUE")
    add = parser.add_argument_group("measurement").add_argument
    add("--phases", nargs="+", choices=PHASE_TITLES, default=list(PHASE_TITLES))
    add(
        "--only",
        nargs="+",
        metavar="ID",
        help="run only these queries, or full-size shapes, classes or back_office steps",
    )
    add(
        "--max-reference",
        type=float,
        default=MAX_REFERENCE_SECONDS,
        help="skip queries with more reference seconds",
    )
    add("--timeout", type=int, default=60, help="seconds beyond three reference times")
    add(
        "--allow-refusals",
        action="store_true",
        help="exit with 0 after refusals and timeouts",
    )
    add(
        "--idle",
        type=int,
        default=40,
        help="seconds without background work that precede the first query",
    )
    add(
        "--idle-timeout",
        type=int,
        default=IDLE_TIMEOUT_SECONDS,
        help="the longest wait for --idle",
    )
    add(
        "--write-rate",
        type=float,
        help="INSERT statements a second over all nodes; 33 if None, and at most one a node",
    )
    add(
        "--skip-writes",
        type=int,
        default=0,
        help="the writes that an earlier run submitted to the same data",
    )
    add(
        "--explain",
        action="store_true",
        help="afterwards fetch every plan, and check its prediction",
    )
    add("--worst", type=int, default=3, help="the number of plans to print")
    add("--output", type=Path, help="receives results.json and every plan")
    return parser.parse_args()


def prepare_bundle(arguments: argparse.Namespace) -> Path:
    options = BundleOptions(
        arguments.seed,
        arguments.nodes,
        arguments.rows,
        arguments.fragmented_rows or 2 * arguments.rows,
        arguments.shapes,
        arguments.rows_per_node,
    )
    # A cached bundle with further phases serves too.
    last_phases = ["burst"]
    if {"open_loop", "burst"}.isdisjoint(arguments.phases):
        last_phases += ["new_literals"] + ["first"] * (
            "new_literals" not in arguments.phases
        )
    for last_phase in last_phases:
        options = replace(options, last_phase=last_phase)
        bundle = Path(arguments.cache) / options.get_name()
        if (bundle / "queries.jsonl").exists():
            return bundle
    if arguments.generate_only in ("schema", "data"):
        mesh, schema = write_definitions(options, arguments.binary, bundle)
        if arguments.generate_only == "data":
            write_data(options.seed, mesh, schema, bundle, arguments.jobs)
    else:
        write_bundle(options, arguments.binary, bundle, arguments.jobs)
    return bundle


def read_queries(bundle: Path, arguments: argparse.Namespace) -> list[Record]:
    lines = (bundle / "queries.jsonl").read_text().splitlines()
    queries = [{"phase": "first"} | json.loads(line) for line in lines]
    # The forms share their literals, so one would reuse the cached outputs of another.
    queries += [
        query
        | {
            "phase": "forms",
            "id": f"{query['id']}{letter}",
            "form": form,
            "sql": sql,
            "settings": ["cutwise.content_cache = off"],
        }
        for query in queries
        for letter, (form, sql) in zip(
            string.ascii_lowercase, query.get("forms", {}).items()
        )
    ]
    return [
        query
        for query in queries
        if query.get("reference_seconds", 0) < arguments.max_reference
        and (not arguments.only or query["id"] in arguments.only)
    ]


def run_phase(
    cluster: Cluster, phase: str, queries: list[Record], seed: int
) -> list[Measurement]:
    if phase == "burst":
        return measure_schedule(cluster, queries, [0] * len(queries))
    if phase == "open_loop":
        random = Random(seed)
        gaps = [random.expovariate(OPEN_LOOP_QUERIES_PER_SECOND) for _ in queries]
        return measure_schedule(cluster, queries, list(itertools.accumulate(gaps)))
    measurements = []
    for query in queries:
        measurements.append(measure_alone(cluster, query))
        print(format_line(measurements[-1]), flush=True)
    return measurements


def run_phases(
    cluster: Cluster, bundle: Path, arguments: argparse.Namespace
) -> tuple[list[Measurement], BackgroundWriter]:
    queries, measurements = read_queries(bundle, arguments), []
    rate = arguments.write_rate
    if rate is None:
        rate = get_default_write_rate(len(cluster.nodes))
    writer = BackgroundWriter(cluster, bundle, rate, arguments.skip_writes)
    with writer.submit_writes():
        for phase in arguments.phases:
            selected = [query for query in queries if query["phase"] == phase]
            measurements += run_phase(cluster, phase, selected, arguments.seed)
    add_comparisons(measurements)
    return measurements, writer


def explain_queries(
    cluster: Cluster, measurements: list[Measurement], arguments: argparse.Namespace
) -> None:
    ranked = sorted(
        (
            item
            for item in measurements
            if item.query["phase"] not in ("open_loop", "burst")
        ),
        key=Measurement.get_ratio,
        reverse=True,
    )
    for item in ranked if arguments.explain else []:
        add_prediction(cluster, item)
    for item in ranked[: arguments.worst]:
        command = "EXPLAIN ANALYZE" if item.outcome == "exact" else "EXPLAIN"
        item.plan = fetch_uncached_plan(cluster, command, item.query)
        print(f"\n{format_details(item)}")


def wait_for_cluster(cluster: Cluster, arguments: argparse.Namespace) -> None:
    ready_time = cluster.wait_until_ready()
    if arguments.idle:
        print(
            wait_until_idle(
                cluster, arguments.idle, ready_time, arguments.idle_timeout
            ),
            flush=True,
        )


def run_full_size(
    cluster: Cluster, bundle: Path, arguments: argparse.Namespace
) -> bool:
    """Returns whether every scenario was without a miss."""
    cluster.wait_for_machines()
    # The expected answers are merged while the nodes do their background work.
    merger = multiprocessing.get_context("spawn").Process(
        target=write_queries, args=(bundle, cluster.list_machine_urls())
    )
    merger.start()
    wait_for_cluster(cluster, arguments)
    merger.join()
    if merger.exitcode:
        return False
    runner = ScenarioRunner(cluster, bundle, arguments)
    outcomes = [runner.run_scenario(name) for name in arguments.scenario]
    return all(outcomes)


def main() -> None:
    arguments = parse_arguments()
    raise_file_limit()
    # Unwinding stops the cluster.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    bundle = arguments.bundle or prepare_bundle(arguments)
    print(bundle, flush=True)
    if arguments.generate_only:
        return
    with contextlib.ExitStack() as stack:
        data_directory = arguments.data_dir or Path(
            stack.enter_context(tempfile.TemporaryDirectory())
        )
        manifest_path = arguments.cluster or stack.enter_context(
            start_local_nodes(
                arguments.binary,
                bundle,
                data_directory,
                arguments.base_port,
                arguments.bind_all,
            )
        )
        if arguments.cluster:
            stack.enter_context(join_overlay(manifest_path))
        cluster = Cluster(manifest_path, arguments.set, arguments.timeout)
        if is_full_size(bundle):
            sys.exit(not run_full_size(cluster, bundle, arguments))
        if cluster.has_local_nodes() and not (arguments.no_bind or arguments.bind_all):
            cluster.bind_large_nodes(bundle)
        wait_for_cluster(cluster, arguments)
        measurements, writer = run_phases(cluster, bundle, arguments)
        explain_queries(cluster, measurements, arguments)
    if arguments.output:
        write_results(measurements, arguments.output)
    print(format_summary(measurements), writer.format_summary(), sep="\n")
    accepted = ("exact", *REFUSAL_SQLSTATES * arguments.allow_refusals)
    sys.exit(
        bool(writer.errors)
        or not all(item.outcome.startswith(accepted) for item in measurements)
    )


if __name__ == "__main__":
    main()
