#!/usr/bin/env python3
"""Draws a workload from a seed, runs it, checks every answer and lists the worst queries.

The exit status is 1 after a wrong answer, or an error that is not a refusal.
docs/generated-workloads.md describes the workload and the reference time.
"""

import argparse
import contextlib
import itertools
import json
import os
import signal
import sys
import tempfile
from dataclasses import replace
from pathlib import Path
from random import Random

from bundle import MAX_REFERENCE_SECONDS, BundleOptions, write_bundle
from cluster import Cluster, start_cluster
from measure import Measurement, analyze_query, measure_alone, measure_schedule
from reference import Record
from report import (
    PHASE_TITLES,
    format_details,
    format_line,
    format_summary,
    write_results,
)

OPEN_LOOP_QUERIES_PER_SECOND = 0.5
ACCEPTED_OUTCOMES = ("exact", "53", "54000", "57014")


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
    add("--shapes", type=int, default=50, help="the number of query shapes")
    add("--cache", type=Path, default="target/generated", help="keeps each bundle")
    add(
        "--jobs",
        type=int,
        default=max(1, (os.cpu_count() or 1) // 4),
        help="processes that compute reference times",
    )
    add("--generate-only", action="store_true", help="print the bundle's path and exit")
    add("--bundle", type=Path, help="run this bundle instead of drawing one")
    add = parser.add_argument_group("cluster").add_argument
    add("--binary", type=Path, default="target/release/cutwise", help="any release")
    add("--base-port", type=int, default=21000, help="for cluster up")
    add("--data-dir", type=Path, help="keeps the loaded data between runs")
    add("--cluster", type=Path, help="the cluster.json of a running cluster")
    add("--no-bind", action="store_true", help="let large nodes use every core")
    add("--set", action="append", default=[], help="a session's NAME=VALUE")
    add = parser.add_argument_group("measurement").add_argument
    add("--phases", nargs="+", choices=PHASE_TITLES, default=list(PHASE_TITLES))
    add("--only", nargs="+", metavar="ID", help="run only these queries")
    add(
        "--max-reference",
        type=float,
        default=MAX_REFERENCE_SECONDS,
        help="skip queries with more reference seconds",
    )
    add("--timeout", type=int, default=60, help="seconds beyond three reference times")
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
    )
    bundle = Path(arguments.cache) / options.get_name()
    if not (bundle / "queries.jsonl").exists() and arguments.phases == ["first"]:
        options = replace(options, has_repeats=False)
        bundle = bundle.with_name(options.get_name())
    if not (bundle / "queries.jsonl").exists():
        write_bundle(options, arguments.binary, bundle, arguments.jobs)
    return bundle


def read_queries(bundle: Path, arguments: argparse.Namespace) -> list[Record]:
    lines = (bundle / "queries.jsonl").read_text().splitlines()
    return [
        query
        for query in ({"phase": "first"} | json.loads(line) for line in lines)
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


def main() -> None:
    arguments = parse_arguments()
    # Unwinding stops the cluster.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    bundle = arguments.bundle or prepare_bundle(arguments)
    print(bundle, flush=True)
    if arguments.generate_only:
        return
    queries = read_queries(bundle, arguments)
    with contextlib.ExitStack() as stack:
        data_directory = arguments.data_dir or Path(
            stack.enter_context(tempfile.TemporaryDirectory())
        )
        manifest_path = arguments.cluster or stack.enter_context(
            start_cluster(arguments.binary, bundle, data_directory, arguments.base_port)
        )
        cluster = Cluster(manifest_path, arguments.set, arguments.timeout)
        if not arguments.no_bind:
            cluster.bind_large_nodes(bundle)
        measurements = []
        for phase in arguments.phases:
            measurements += run_phase(
                cluster,
                phase,
                [query for query in queries if query["phase"] == phase],
                arguments.seed,
            )
        ranked = sorted(
            (item for item in measurements if item.plan),
            key=Measurement.get_ratio,
            reverse=True,
        )
        for item in ranked[: arguments.worst]:
            if item.outcome == "exact":
                item.plan = analyze_query(cluster, item.query)
            print(f"\n{format_details(item)}")
    if arguments.output:
        write_results(measurements, arguments.output)
    print(format_summary(measurements))
    sys.exit(
        not all(item.outcome.startswith(ACCEPTED_OUTCOMES) for item in measurements)
    )


if __name__ == "__main__":
    main()
