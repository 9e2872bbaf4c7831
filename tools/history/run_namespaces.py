#!/usr/bin/env -S unshare --net --mount python3
"""Runs a full-length scenario on one Linux machine, with a network namespace for each node.

Requires root. The first line gives this program its own network and mount namespaces. It routes
between the nodes there, so a partition drops packets silently and changes nothing on the host.
"""

import argparse
import json
import shutil
import subprocess
import sys
import time
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path
from threading import Thread

from faults import (
    BLACKOUT_SCENARIOS,
    SCENARIOS,
    Fault,
    Graph,
    find_lost_nodes,
    read_faults,
    read_graph,
)

TOOLS = Path(__file__).parent
DURATIONS = {
    "churn": 340,
    "distributed": 340,
    "lifecycle": 280,
    "blackout": 126,
    "restoration": 126,
    "partition": 160,
    "analytics": 240,
}
OVERLAPPING_FAULTS_DURATION = 150
SETUP_SECONDS = 25
ROUTER_ADDRESS = "192.168.0.1"


def run_command(*arguments: object) -> str:
    return subprocess.check_output(list(map(str, arguments)), text=True)


def run_ip_commands(commands: list[str], *options: str) -> None:
    subprocess.run(
        ["ip", *options, "-batch", "-"],
        input="\n".join(commands),
        text=True,
        check=True,
    )


def get_address(node: str) -> str:
    return f"192.168.1.{int(node[1:]) + 1}"


def create_network(graph: Graph) -> None:
    if run_command("ip", "address", "show", "up"):
        sys.exit("run this file directly, so that it has its own network namespace")
    run_command("mount", "--mkdir", "--types", "tmpfs", "none", "/run/netns")
    run_ip_commands(["link set lo up", f"address add {ROUTER_ADDRESS} dev lo"])
    Path("/proc/sys/net/ipv4/ip_forward").write_text("1")
    for node in graph:
        router_commands = [
            f"netns add {node}",
            f"link add name {node} type veth peer name eth0 netns {node}",
            f"link set dev {node} up",
            f"route add {get_address(node)} dev {node}",
        ]
        node_commands = [
            "link set lo up",
            "link set eth0 up",
            f"address add {get_address(node)} dev eth0",
            f"route add default via {ROUTER_ADDRESS} dev eth0 onlink",
        ]
        run_ip_commands(router_commands)
        run_ip_commands(node_commands, "-netns", node)


def adapt_faults(faults: list[Fault], scenario: str) -> list[Fault]:
    """Removes the faults that need separate machines, and replaces each power loss by a kill."""
    faults = [
        replace(fault, kind="kill") if fault.kind == "power_loss" else fault
        for fault in faults
        if fault.kind not in ("clock_skew", "slow_disk")
    ]
    if scenario not in BLACKOUT_SCENARIOS:
        return faults
    blackout, *losses = faults
    survivors = sorted(set(blackout.nodes) - find_lost_nodes(losses))
    return [
        replace(blackout, nodes=survivors),
        *(replace(loss, start=blackout.start) for loss in losses),
    ]


def apply_partition(graph: Graph, fault: Fault, start_time: float) -> None:
    rules = [
        f"from {get_address(source)} to {get_address(target)} blackhole"
        for source in graph
        for target in graph
        if (source in fault.nodes) != (target in fault.nodes)
    ]
    for action, seconds in (("add", fault.start), ("delete", fault.end)):
        time.sleep(max(0, start_time + seconds - time.time()))
        run_ip_commands([f"rule {action} {rule}" for rule in rules])


def create_configuration(
    binary: Path, topology_path: Path, kind: str, node_count: int
) -> Graph:
    topology = json.loads(
        run_command(
            binary, "generate", "topology", "--kind", kind, "--nodes", node_count
        )
    )
    for node in topology["nodes"]:
        node["address"] = f"{get_address(node['id'])}:7000"
    topology_path.write_text(json.dumps(topology))
    run_command(binary, "credentials", "--topology", topology_path)
    return read_graph(topology_path)


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("output_directory", type=Path, help="must not exist")
    parser.add_argument("scenario", choices=SCENARIOS)
    parser.add_argument("--nodes", type=int, default=16, help="at most 254")
    parser.add_argument("--kind", default="mesh", help="of the topology")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--overlapping-faults",
        action="store_true",
        help="as for schedule.py; implies --safety-only",
    )
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    binary, directory, scenario = (
        arguments.binary,
        arguments.output_directory,
        arguments.scenario,
    )
    topology_path, faults_path = directory / "topology.json", directory / "faults.jsonl"
    history_path = directory / "history.jsonl.gz"
    directory.mkdir(parents=True)
    graph = create_configuration(binary, topology_path, arguments.kind, arguments.nodes)
    create_network(graph)
    if scenario not in ("lifecycle", "analytics"):
        shutil.copy(TOOLS / "schema.sql", directory)

    duration, schedule_option, check_options = (
        DURATIONS[scenario],
        "--dedicated-machines",
        [],
    )
    if arguments.overlapping_faults:
        duration, schedule_option = OVERLAPPING_FAULTS_DURATION, "--overlapping-faults"
        check_options = ["--safety-only"]
    load_options = [
        f"--scenario={scenario}",
        f"--duration={duration}",
        f"--seed={arguments.seed}",
    ]
    topology_option, faults_option = (
        f"--topology={topology_path}",
        f"--faults={faults_path}",
    )
    faults_path.write_text(
        run_command(
            TOOLS / "schedule.py", topology_option, schedule_option, *load_options
        )
    )
    faults = adapt_faults(read_faults(faults_path), scenario)
    faults_path.write_text("".join(json.dumps(vars(fault)) + "\n" for fault in faults))

    start_time = time.time() + SETUP_SECONDS
    run_options = [faults_option, f"--start-time={start_time}"]
    with ExitStack() as stack:
        for node in graph:
            disk = directory / node
            disk.mkdir()
            if any(
                fault.kind == "full_disk" and node in fault.nodes for fault in faults
            ):
                run_command(
                    "mount", "--types=tmpfs", "--options=size=256m", "none", disk
                )
            command = [
                "ip",
                "netns",
                "exec",
                node,
                str(TOOLS / "inject.py"),
                *run_options,
            ]
            command += [
                f"--id={node}",
                f"--data-dir={disk}/data",
                "--dedicated-machine",
            ]
            command += ["--", binary, "node", topology_option, "--emulate-latency"]
            log = stack.enter_context((directory / f"{node}.log").open("w"))
            injector = stack.enter_context(subprocess.Popen(command, stderr=log))
            stack.callback(injector.terminate)
        for fault in faults:
            if fault.kind == "partition":
                Thread(
                    target=apply_partition, args=(graph, fault, start_time), daemon=True
                ).start()
        record_options = [
            f"--config={directory}",
            f"--output={history_path}",
            f"--binary={binary}",
        ]
        subprocess.check_call(
            [TOOLS / "record.py", *load_options, *run_options, *record_options]
        )
    check_options += [f"--scenario={scenario}", f"--history={history_path}"]
    sys.exit(
        subprocess.call(
            [TOOLS / "check.py", topology_option, faults_option, *check_options]
        )
    )


if __name__ == "__main__":
    main()
