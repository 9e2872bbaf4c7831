#!/usr/bin/env python3
"""Times cutwise and its peers over the same emulated links, and checks every answer.

    run      starts one system, and appends the time of one query of each shape to --output
    serve    on each of several machines: runs its nodes of duckdb or chdb until SIGTERM
    report   prints the table of result files

The bundle is from `cutwise generate bundle` or `full_grid.py define`. run and serve need root,
iproute2, a C compiler and peers/requirements.txt. docs/benchmarks.md has the method.
"""

import argparse
import contextlib
import math
import signal
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from functools import partial
from pathlib import Path
from typing import Any

import psycopg
from answers import is_expected_answer
from cluster import raise_file_limit, resolve_path
from full_size.grid import is_full_size
from machines import LOOPBACK
from node_processes import read_nodes
from peers.clickhouse import run_clickhouse
from peers.cutwise import run_cutwise
from peers.engines import ENGINES
from peers.full_size_workload import FullSizeWorkload, write_expected_answers
from peers.network import Network
from peers.postgres import run_postgres
from peers.reference_mix import ReferenceMix
from peers.report import Sample, append_sample, format_report
from peers.scatter_gather import run_scatter_gather
from peers.trino import run_trino
from peers.workload import (
    Client,
    Deployment,
    Plan,
    Statement,
    StatementError,
    System,
    Workload,
)
from reference import Record

PEERS: dict[str, Callable[[Deployment], contextlib.AbstractContextManager[System]]] = {
    "clickhouse": run_clickhouse,
    "postgres": run_postgres,
    "trino": run_trino,
    **{name: partial(run_scatter_gather, engine_name=name) for name in ENGINES},
}
FULL_SIZE_SYSTEMS = ("cutwise", "trino", *ENGINES)
WRONG_ANSWER = "wrong answer"


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    run, serve, report = (
        commands.add_parser(
            name, formatter_class=argparse.ArgumentDefaultsHelpFormatter
        )
        for name in ("run", "serve", "report")
    )
    for command, systems in ((run, ["cutwise", *PEERS]), (serve, list(ENGINES))):
        add = command.add_argument
        add("--bundle", type=resolve_path, required=True)
        add("--system", choices=systems, required=True)
        add("--run-index", type=int, default=0, help="selects the literals and clients")
        add("--timeout", type=int, default=30, help="seconds of a statement")
        add("--base-port", type=int, default=21000, help="of the relay")
        add(
            "--config",
            type=Path,
            required=command is serve,
            help="from machines.py configure; has the machine of each node",
        )
    serve.add_argument(
        "--host", required=True, help="this machine, as named in --config"
    )
    serve.set_defaults(program=None)
    run.set_defaults(host=None)
    add = run.add_argument
    add("--output", type=resolve_path, required=True, help="a .jsonl file")
    add(
        "--program",
        type=resolve_path,
        help="the server's executable, or Trino's directory; none for duckdb and chdb",
    )
    add("--only", nargs="+", metavar="NAME", help="classes or shapes")
    add("--idle", type=int, default=20, help="as for run.py, but for cutwise only")
    add(
        "--repeat-seconds",
        type=float,
        default=5,
        help="a peer repeats a statement that took less, and the faster run counts",
    )
    report.add_argument("paths", nargs="+", type=Path, help="pooled .jsonl files")
    report.add_argument(
        "--shapes", action="store_true", help="add a row for each shape"
    )
    arguments = parser.parse_args()
    if arguments.command == "report":
        return arguments
    if arguments.system not in ENGINES and (arguments.config or not arguments.program):
        parser.error(
            f"--system {arguments.system} needs --program, and takes no --config"
        )
    if is_full_size(arguments.bundle) and arguments.system not in FULL_SIZE_SYSTEMS:
        parser.error(f"a full-size bundle runs on {', '.join(FULL_SIZE_SYSTEMS)}")
    return arguments


@contextlib.contextmanager
def start_system(
    deployment: Deployment, arguments: argparse.Namespace
) -> Iterator[System]:
    if arguments.system == "cutwise":
        with run_cutwise(deployment, arguments.base_port, arguments.idle) as system:
            yield system
        return
    network = deployment.network
    hosts, host = dict.fromkeys(network.nodes, LOOPBACK), LOOPBACK
    if arguments.config:
        hosts = {node["id"]: node["host"] for node in read_nodes(arguments.config)}
        host = arguments.host
    with (
        network.emulate_links(
            network.list_overlay_nodes(hosts, arguments.base_port), host
        ),
        PEERS[arguments.system](deployment) as system,
    ):
        yield system


def time_plan(
    deployment: Deployment,
    client: Client,
    plan: Plan,
    is_expected: Callable[[list[Any]], bool],
) -> tuple[float, int, str]:
    """Returns the seconds, the bytes on the busiest link, and the cause of a failure."""
    bytes_before = deployment.network.read_sent_bytes()
    start_time, failure = time.perf_counter(), ""
    try:
        rows = client(plan(client))
    except (StatementError, psycopg.Error) as error:
        failure = str(error)
    seconds = time.perf_counter() - start_time
    link_bytes = int((deployment.network.read_sent_bytes() - bytes_before).max())
    if failure:
        deployment.network.wait_until_drained()
    elif seconds > deployment.timeout_seconds:
        failure = f"timeout after {deployment.timeout_seconds} s"
    elif not is_expected(answer := list(rows)):
        failure = f"{WRONG_ANSWER}: {len(answer)} rows, starting with {answer[:2]}"
    return math.inf if failure else seconds, link_bytes, failure


def measure_query(
    deployment: Deployment, system: System, query: Record, arguments: argparse.Namespace
) -> Sample:
    """cutwise runs the query's text once. A peer runs every plan, and the fastest counts."""
    workload = deployment.workload
    plans: list[Plan] = [lambda _: Statement(query["sql"])]
    is_expected = partial(is_expected_answer, query)
    if arguments.system in PEERS:
        plans = workload.list_plans(arguments.system, query)
        is_expected = partial(workload.is_peer_answer_expected, query)
    outcomes = []
    for plan in plans:
        for _ in range(2 if arguments.system in PEERS else 1):
            client = system.open_client(query["node"])
            outcomes.append(time_plan(deployment, client, plan, is_expected))
            if outcomes[-1][0] >= arguments.repeat_seconds:
                break
    identity = arguments.run_index, query["id"], query["class"], query["shape"]
    return Sample(system.version, *identity, *min(outcomes))


def main() -> None:
    arguments = parse_arguments()
    if arguments.command == "report":
        print(format_report(arguments.paths, arguments.shapes))
        return
    raise_file_limit()
    # Unwinding stops the servers.
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    workload: Workload
    if is_full_size(arguments.bundle):
        if arguments.command == "run":
            write_expected_answers(arguments.bundle)
        workload = FullSizeWorkload(arguments.bundle, arguments.run_index)
    else:
        workload = ReferenceMix(arguments.bundle, arguments.run_index)
    samples = []
    with tempfile.TemporaryDirectory(prefix="cutwise-peers-") as directory:
        network = Network(arguments.bundle, Path(directory))
        deployment = Deployment(network, workload, arguments.program, arguments.timeout)
        with start_system(deployment, arguments) as system:
            if arguments.command == "serve":
                with contextlib.suppress(KeyboardInterrupt):
                    signal.pause()
                return
            for query in workload.queries:
                if arguments.only and {query["class"], query["shape"]}.isdisjoint(
                    arguments.only
                ):
                    continue
                samples.append(
                    sample := measure_query(deployment, system, query, arguments)
                )
                append_sample(arguments.output, sample)
                print(
                    f"{sample.shape}: {sample.seconds:.3f} s, {sample.busiest_link_bytes} bytes {sample.failure}",
                    flush=True,
                )
    sys.exit(any(sample.failure.startswith(WRONG_ANSWER) for sample in samples))


if __name__ == "__main__":
    main()
