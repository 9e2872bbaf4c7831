#!/usr/bin/env python3
"""Runs a bundle's nodes on one or several machines. Unlike `cutwise cluster up`, it runs no ANALYZE.

    configure    once: writes the topology with addresses, the credentials and cluster.json
    list-homes   prints the nodes whose data one machine needs
    seed         on each machine: writes the data directories of its nodes that have none;
                 for a full-size bundle, generates their rows and the machine's part of the oracle
    serve        does the same, and then runs the nodes until SIGTERM

docs/benchmarks.md has the procedure.
"""

import argparse
import contextlib
import functools
import itertools
import json
import os
import shutil
import signal
import subprocess
import tempfile
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster, raise_file_limit, resolve_path
from full_size.aging import insert_latest_rows
from full_size.grid import is_full_size
from full_size.preparation import Machine, count_stored_rows, prepare_machine
from machine_data import EXPORT_DIRECTORY, serve_machine_data
from mesh import Mesh
from node_processes import read_nodes, start_node, stop_nodes, write_manifest
from overlay import (
    LINK_PIPE,
    format_host_address,
    list_link_commands,
    needs_overlay,
    run_relay,
    write_commands,
)
from reference import Record

LOOPBACK = "127.0.0.1"
PORTS_PER_NODE = 4


def is_loopback(host: str) -> bool:
    return host.startswith("127.")


def list_stored_homes(binary: Path, bundle: Path, names: list[str]) -> list[list[str]]:
    """Returns, for each of `names`, the nodes whose fragments it stores."""
    read_output = functools.partial(subprocess.check_output, text=True)
    commands = [
        [binary, "seed", "--bundle", bundle, "--id", name, "--list-homes"]
        for name in names
    ]
    with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
        return [output.split() for output in threads.map(read_output, commands)]


def configure_cluster(
    binary: Path, bundle: Path, config: Path, hosts: list[str], base_port: int
) -> None:
    """Each host gets an equal number of nodes that are close in the mesh."""
    topology = json.loads((bundle / "topology.json").read_text())
    mesh = Mesh(bundle / "topology.json")
    parts = mesh.partition_nodes(mesh.list_spectral_orders()[0], len(hosts))
    stored_homes = list_stored_homes(binary, bundle, mesh.names)
    if is_full_size(bundle):
        parts = mesh.balance_parts(parts, count_stored_rows(bundle, stored_homes))
    has_overlay = needs_overlay(topology)
    nodes: list[Record] = []
    for machine_index, (host, indexes) in enumerate(
        zip(hosts, parts, strict=True), mesh.node_count
    ):
        machine_port = base_port + PORTS_PER_NODE * len(indexes)
        machine_address = format_host_address(machine_index) if has_overlay else host
        for number, index in enumerate(indexes):
            node: Record = {
                "id": mesh.names[index],
                "host": host,
                "address": format_host_address(index) if has_overlay else host,
                "port": base_port + PORTS_PER_NODE * number,
                "homes": stored_homes[index],
                "machine_url": f"http://{machine_address}:{machine_port}",
            }
            if has_overlay:
                node |= {
                    "host_index": index,
                    "machine_host_index": machine_index,
                    "relay_port": machine_port,
                }
            nodes.append(node)
            topology["nodes"][index]["address"] = (
                f"{node['address']}:{node['port'] + 1}"
            )
    config.mkdir(parents=True, exist_ok=True)
    (config / "topology.json").write_text(json.dumps(topology))
    shutil.copy(bundle / "schema.sql", config)
    subprocess.check_output(
        [binary, "credentials", "--topology", config / "topology.json"]
    )
    password = (config / "credentials/operator.password").read_text().strip()
    for node in nodes:
        node["dsn"] = (
            f"postgresql://operator:{password}@{node['address']}:{node['port']}/cutwise"
        )
        scheme = "http" if is_loopback(node["address"]) else "https"
        node["metrics_url"] = f"{scheme}://{node['address']}:{node['port'] + 2}/metrics"
    write_manifest(config, sorted(nodes, key=lambda node: node["id"]))


def list_host_nodes(config: Path, host: str) -> list[Record]:
    return [node for node in read_nodes(config) if node["host"] == host]


def seed_nodes(
    binary: Path,
    bundle: Path,
    config: Path,
    host: str,
    data_directory: Path,
    scratch_directory: Path | None = None,
) -> list[Record]:
    """Returns the nodes of `host` with their data_dir. Skips a node whose data_dir exists."""
    nodes = [
        node | {"data_dir": str(data_directory.resolve() / node["id"])}
        for node in list_host_nodes(config, host)
    ]
    unseeded = [node for node in nodes if not Path(node["data_dir"]).exists()]
    seed_node = functools.partial(run_seed_command, binary, config)
    if is_full_size(bundle):
        hosts = sorted({node["host"] for node in read_nodes(config)})
        machine = Machine(
            hosts.index(host),
            len(hosts),
            data_directory / EXPORT_DIRECTORY,
            scratch_directory or data_directory,
        )
        prepare_machine(bundle, machine, unseeded, seed_node)
    else:
        with ThreadPoolExecutor(len(os.sched_getaffinity(0))) as threads:
            list(threads.map(seed_node, unseeded, itertools.repeat(bundle / "data")))
    return nodes


def run_seed_command(
    binary: Path, config: Path, node: Record, fragment_directory: Path
) -> None:
    """`fragment_directory` has a directory for each home. The node's data_dir appears atomically."""
    [homes] = list_stored_homes(binary, config, [node["id"]])
    if homes != node["homes"]:
        raise SystemExit(
            f"{binary} stores {homes} on {node['id']}, but {config} says {node['homes']}; configure again"
        )
    incomplete_directory = Path(node["data_dir"] + ".incomplete")
    shutil.rmtree(incomplete_directory, ignore_errors=True)
    with tempfile.TemporaryDirectory() as name:
        bundle = Path(name)
        (bundle / "data").mkdir()
        for file_name in ("topology.json", "schema.sql"):
            shutil.copy(config / file_name, bundle)
        for home in node["homes"]:
            if (fragment_directory / home).exists():
                (bundle / "data" / home).symlink_to(
                    (fragment_directory / home).resolve()
                )
        subprocess.check_output(
            [
                binary,
                "seed",
                "--bundle",
                bundle,
                "--id",
                node["id"],
                "--data-dir",
                incomplete_directory,
            ]
        )
    incomplete_directory.rename(node["data_dir"])


@contextlib.contextmanager
def emulate_links(
    config: Path, nodes: list[Record], data_directory: Path
) -> Iterator[list[list[str]]]:
    """Yields the start of each node's command line, which selects its network namespace."""
    machine = nodes[0]
    if "host_index" not in machine:
        yield [[] for _ in nodes]
        return
    hosts = [node["host_index"] for node in nodes]
    address = (
        machine["host"] if is_loopback(machine["host"]) else "0.0.0.0",
        machine["relay_port"],
    )
    pipe_path = data_directory / LINK_PIPE
    # Clients of this directory's cluster.json verify the nodes' certificates.
    (data_directory / "credentials").unlink(missing_ok=True)
    (data_directory / "credentials").symlink_to(config.resolve() / "credentials")
    with run_relay(
        read_nodes(config), [*hosts, machine["machine_host_index"]], address, pipe_path
    ) as prefixes:
        write_commands(
            pipe_path,
            list_link_commands(json.loads((config / "topology.json").read_text())),
        )
        yield [prefixes[host] for host in hosts]


@contextlib.contextmanager
def start_nodes(
    binary: Path,
    bundle: Path,
    config: Path,
    host: str,
    data_directory: Path,
    binds_all_nodes: bool = False,
) -> Iterator[Path]:
    """Yields the path of a cluster.json with the nodes of `host` and their process ids."""
    (data_directory / "cluster-logs").mkdir(parents=True, exist_ok=True)
    nodes = seed_nodes(binary, bundle, config, host, data_directory)
    interface = host if is_loopback(nodes[0]["address"]) else "0.0.0.0"
    cores = itertools.cycle(sorted(os.sched_getaffinity(0)))
    with emulate_links(config, nodes, data_directory) as prefixes:
        try:
            for node, prefix in zip(nodes, prefixes, strict=True):
                node["command"] = [
                    *prefix,
                    *["taskset", "--cpu-list", str(next(cores))] * binds_all_nodes,
                    str(binary.resolve()),
                    "node",
                    f"--id={node['id']}",
                    f"--topology={config.resolve() / 'topology.json'}",
                    f"--data-dir={node['data_dir']}",
                    f"--sql-listen={interface}:{node['port']}",
                    f"--mesh-listen={interface}:{node['port'] + 1}",
                    f"--http-listen={interface}:{node['port'] + 2}",
                    *["--emulate-latency"] * (not prefix),
                ]
                start_node(node, data_directory)
            write_manifest(data_directory, nodes)
            try:
                if is_full_size(bundle):
                    insert_latest_rows(bundle, data_directory)
                with serve_machine_data(
                    data_directory, interface, nodes[0]["machine_url"]
                ):
                    yield data_directory / "cluster.json"
            finally:
                # A restart after a fault has changed the pid.
                nodes = read_nodes(data_directory)
                (data_directory / "cluster.json").unlink()
        finally:
            stop_nodes(nodes)


def start_local_nodes(
    binary: Path,
    bundle: Path,
    data_directory: Path,
    base_port: int,
    binds_all_nodes: bool = False,
) -> contextlib.AbstractContextManager[Path]:
    config = data_directory / "config"
    if not (config / "cluster.json").exists():
        configure_cluster(binary, bundle, config, [LOOPBACK], base_port)
    return start_nodes(
        binary, bundle, config, LOOPBACK, data_directory, binds_all_nodes
    )


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    configure, homes, seed, serve = (
        commands.add_parser(name)
        for name in ("configure", "list-homes", "seed", "serve")
    )
    for command in (configure, homes, seed, serve):
        command.add_argument(
            "--binary", type=resolve_path, default="target/release/cutwise"
        )
        command.add_argument("--config", type=Path, required=True)
    for command in (configure, seed, serve):
        command.add_argument("--bundle", type=Path, required=True)
    for command in (homes, seed, serve):
        command.add_argument(
            "--host", required=True, help="this machine, as named in --hosts"
        )
    configure.add_argument("--hosts", nargs="+", required=True)
    configure.add_argument("--base-port", type=int, default=10000)
    for command in (seed, serve):
        command.add_argument("--data-dir", type=Path, required=True)
    seed.add_argument(
        "--scratch-dir",
        type=Path,
        help="holds a full-size bundle's generated files until they are seeded; --data-dir if None",
    )
    binding = serve.add_mutually_exclusive_group()
    binding.add_argument(
        "--no-bind", action="store_true", help="let large nodes use every core"
    )
    binding.add_argument(
        "--bind-all", action="store_true", help="start every node on one core"
    )
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    raise_file_limit()
    binary, config = arguments.binary, arguments.config
    if arguments.command == "configure":
        configure_cluster(
            binary, arguments.bundle, config, arguments.hosts, arguments.base_port
        )
    elif not list_host_nodes(config, arguments.host):
        raise SystemExit(
            f"{config / 'cluster.json'} has no node on host {arguments.host}"
        )
    elif arguments.command == "list-homes":
        nodes = list_host_nodes(config, arguments.host)
        print(*sorted({home for node in nodes for home in node["homes"]}), sep="\n")
    elif arguments.command == "seed":
        seed_nodes(
            binary,
            arguments.bundle,
            config,
            arguments.host,
            arguments.data_dir,
            arguments.scratch_dir,
        )
    else:
        signal.signal(signal.SIGTERM, signal.default_int_handler)
        with (
            contextlib.suppress(KeyboardInterrupt),
            start_nodes(
                binary,
                arguments.bundle,
                config,
                arguments.host,
                arguments.data_dir,
                arguments.bind_all,
            ) as manifest_path,
        ):
            if not (
                arguments.no_bind
                or arguments.bind_all
                or is_full_size(arguments.bundle)
            ):
                Cluster(manifest_path, []).bind_large_nodes(arguments.bundle)
            signal.pause()


if __name__ == "__main__":
    main()
