#!/usr/bin/env python3
"""Commands for the full-size workload, which machines.py and run.py run like any other bundle.

    define      writes a bundle without data; each machine generates its own rows
    generate    writes the Parquet files of some nodes into the bundle, for other tools
    export      writes all rows, queries and some writes, for `cutwise-experiments trips`
    inject      on each machine: applies a scenario's faults to its nodes and links
    status      prints the state of the machines of a running cluster
    summarize   prints the tables of result files, also of an unfinished run

docs/benchmarks.md has the procedure.
"""

import argparse
from dataclasses import fields
from pathlib import Path

from cluster import Cluster, resolve_path
from full_size.availability import build_initial_state
from full_size.clients import read_measurements
from full_size.export import export_bundle
from full_size.faults import FAULT_PLANS, FaultPlanner
from full_size.grid import GridOptions, define_grid, is_full_size, load_grid
from full_size.injection import FaultInjector, check_start_time
from full_size.preparation import write_bundle_data
from full_size.scenarios import DEFAULT_DURATION_SECONDS
from full_size.summary import format_summary
from mesh import generate_mesh
from node_processes import read_nodes
from overlay import join_overlay


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    define = commands.add_parser(
        "define", formatter_class=argparse.ArgumentDefaultsHelpFormatter
    )
    define.set_defaults(**vars(GridOptions()))
    add = define.add_argument
    add("--bundle", type=Path, required=True, help="the directory to write")
    add(
        "--binary",
        type=resolve_path,
        default="target/release/cutwise",
        help="any release",
    )
    add("--seed", type=int, help="draws everything")
    add("--nodes", dest="node_count", type=int, help="from 2 to 1000")
    add(
        "--min-rows",
        dest="min_row_count",
        type=int,
        help="of each history table on the smallest node",
    )
    add(
        "--max-rows",
        dest="max_row_count",
        type=int,
        help="the same on the largest node",
    )
    add(
        "--model-rows",
        dest="model_row_count",
        type=int,
        help="of the failure model on each node",
    )
    add(
        "--weeks",
        dest="week_count",
        type=int,
        help="the length of the history, at least 2",
    )
    add("--variable-names", choices=["structured", "uuid"], help="of the failure model")
    add(
        "--model-kind",
        choices=["prior", "monitored"],
        help="a monitored model has sensor likelihoods on every node, and its factors are updated",
    )
    add(
        "--variant-factor",
        type=float,
        help="scales the number of literal sets of each shape",
    )
    add(
        "--links",
        choices=["calm", "relayed", "real"],
        help="relayed links are calm but can fail; real ones are also slow and lossy; both need root",
    )
    add(
        "--inserted-hours",
        type=int,
        help="the end of the history that is inserted after the start, instead of seeded",
    )
    add(
        "--insertion-rows",
        dest="insertion_row_count",
        type=int,
        help="of each such INSERT",
    )
    add = commands.add_parser("inject").add_argument
    for name in ("--bundle", "--config", "--data-dir"):
        add(name, type=Path, required=True, help="as for machines.py serve")
    add("--scenario", choices=FAULT_PLANS, required=True)
    add(
        "--start-at",
        type=float,
        required=True,
        help="a Unix time; as for run.py, like the other options",
    )
    add("--duration", type=float, default=DEFAULT_DURATION_SECONDS)
    add("--seed", type=int, default=1)
    generate = commands.add_parser("generate")
    generate.add_argument("--bundle", type=Path, required=True)
    generate.add_argument("--only-nodes", nargs="+", metavar="ID", help="default: all")
    commands.add_parser("export").add_argument("--bundle", type=Path, required=True)
    commands.add_parser("status").add_argument(
        "--cluster", type=Path, required=True, help="its cluster.json"
    )
    commands.add_parser("summarize").add_argument(
        "paths", nargs="+", type=Path, help="pooled .jsonl files"
    )
    return parser.parse_args()


def define_bundle(arguments: argparse.Namespace) -> None:
    options = GridOptions(
        **{field.name: getattr(arguments, field.name) for field in fields(GridOptions)}
    )
    if is_full_size(arguments.bundle):
        raise SystemExit(
            f"--bundle {arguments.bundle} is already defined; remove it first"
        )
    if (
        options.node_count < 2
        or options.week_count < 2
        or not 0 < options.min_row_count <= options.max_row_count
    ):
        raise SystemExit(
            f"need --nodes >= 2, --weeks >= 2 and 0 < --min-rows <= --max-rows, but got {options}"
        )
    generate_mesh(
        arguments.binary, arguments.bundle, "mesh", options.node_count, options.seed
    )
    define_grid(arguments.bundle, options)


def print_status(cluster: Cluster) -> None:
    statuses = cluster.fetch_machine_statuses()
    print(
        "Silent machines:", *sorted(set(cluster.list_machine_urls()) - statuses.keys())
    )
    print(
        "Nodes that are not running:",
        *sorted(cluster.nodes.keys() - cluster.read_cpu_seconds().keys()),
    )
    for name in ("free_disk_bytes", "available_memory_bytes") * bool(statuses):
        byte_count, url = min((status[name], url) for url, status in statuses.items())
        print(f"Least {name}: {byte_count / 2**30:.1f} GiB on {url}")


def inject_faults(arguments: argparse.Namespace) -> None:
    grid = load_grid(arguments.bundle)
    state = build_initial_state(grid.neighbours, read_nodes(arguments.config))
    schedule = FAULT_PLANS[arguments.scenario](
        FaultPlanner(grid, state, arguments.duration, arguments.seed)
    )
    check_start_time(arguments.start_at)
    FaultInjector(arguments.bundle, arguments.data_dir).run_schedule(
        schedule.faults, arguments.start_at
    )


def main() -> None:
    arguments = parse_arguments()
    if arguments.command == "define":
        define_bundle(arguments)
    elif arguments.command == "generate":
        write_bundle_data(arguments.bundle, arguments.only_nodes)
    elif arguments.command == "export":
        export_bundle(arguments.bundle)
    elif arguments.command == "status":
        with join_overlay(arguments.cluster):
            print_status(Cluster(arguments.cluster, []))
    elif arguments.command == "inject":
        inject_faults(arguments)
    else:
        print(
            format_summary(
                [item for path in arguments.paths for item in read_measurements(path)]
            )
        )


if __name__ == "__main__":
    main()
