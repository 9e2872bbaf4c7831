"""The links of the full-size workload's overlay, with IP forwarding along shortest paths.

cutwise talks only to its neighbours, whereas a peer's server connects to every other one.
"""

import contextlib
import ctypes
import json
import os
import subprocess
import tempfile
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from random import Random
from typing import TypeVar

import networkx
import numpy as np
from mesh import Integers, Mesh
from overlay import (
    CLONE_NEWNET,
    LIBC,
    LINK_PIPE,
    format_host_address,
    list_link_commands,
    run_relay,
    write_commands,
)
from reference import Record

START_TIMEOUT_SECONDS = 400
STOP_TIMEOUT_SECONDS = 5
DRAIN_TIMEOUT_SECONDS = 60
# The links count as drained after a second in which none has sent more.
MAX_DRAINED_LINK_BYTES = 125_000

T = TypeVar("T")


def set_namespace(file_descriptor: int) -> None:
    if LIBC.setns(file_descriptor, CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "setns failed")


def retry_until_started(action: Callable[[], T], error_type: type[Exception]) -> T:
    deadline = time.monotonic() + START_TIMEOUT_SECONDS
    while time.monotonic() < deadline:
        with contextlib.suppress(error_type):
            return action()
        time.sleep(0.2)
    return action()


class Network:
    def __init__(self, bundle: Path, directory: Path) -> None:
        self.topology = json.loads((bundle / "topology.json").read_text())
        self.mesh = Mesh(bundle / "topology.json")
        self.nodes = self.mesh.names
        self.addresses = {
            node: format_host_address(index) for index, node in enumerate(self.nodes)
        }
        self.directory, self.pipe_path = directory, directory / LINK_PIPE
        # Of the nodes on this machine.
        self.namespace_paths: dict[str, str] = {}

    def list_overlay_nodes(
        self, hosts: dict[str, str], relay_port: int
    ) -> list[Record]:
        """`hosts` has the machine of each node."""
        machines = sorted(set(hosts.values()))
        return [
            {
                "host": hosts[node],
                "host_index": index,
                "machine_host_index": len(self.nodes) + machines.index(hosts[node]),
                "relay_port": relay_port,
            }
            for index, node in enumerate(self.nodes)
        ]

    def list_forwarding_commands(self, sources: list[int]) -> Iterator[str]:
        """Spreads the targets over the next hops of equal cost, as routers do."""
        graph = self.mesh.graph
        hop_counts = dict(networkx.all_pairs_shortest_path_length(graph))
        for source in sources:
            random = Random(source)
            for target, count in hop_counts[source].items():
                hops = [hop for hop in graph[source] if hop_counts[hop][target] < count]
                if count > 1:
                    yield f"forward {source} {target} {random.choice(hops)}"

    @contextlib.contextmanager
    def emulate_links(
        self, overlay_nodes: list[Record], host: str | None
    ) -> Iterator[None]:
        """Runs the relay of the machine `host`, or of a driver without nodes if it is None.

        This thread then reaches every node without delay, and nothing outside the overlay.
        """
        local_nodes = [node for node in overlay_nodes if node["host"] == host]
        indexes = [node["host_index"] for node in local_nodes]
        if local_nodes:
            own_index = local_nodes[0]["machine_host_index"]
            interface = host if host and host.startswith("127.") else "0.0.0.0"
            address = interface, local_nodes[0]["relay_port"]
        else:
            own_index = 1 + max(node["machine_host_index"] for node in overlay_nodes)
            address = "0.0.0.0", 0
        with run_relay(
            overlay_nodes, [*indexes, own_index], address, self.pipe_path
        ) as prefixes:
            write_commands(self.pipe_path, list_link_commands(self.topology))
            write_commands(self.pipe_path, self.list_forwarding_commands(indexes))
            for index in indexes:
                node = self.nodes[index]
                self.namespace_paths[node] = prefixes[index][1].removeprefix("--net=")
                with self.enter_node(node):
                    Path("/proc/sys/net/ipv4/tcp_slow_start_after_idle").write_text("0")
            yield

    def read_sent_bytes(self) -> Integers:
        """Returns the relay's count for each direction of each link, with Ethernet headers."""
        with tempfile.TemporaryDirectory() as directory:
            report_path = Path(directory, "report")
            os.mkfifo(report_path)
            write_commands(self.pipe_path, [f"report {report_path}"])
            return np.array(report_path.read_text().split()[2::3], np.int64)

    def wait_until_drained(self) -> None:
        for _ in range(DRAIN_TIMEOUT_SECONDS):
            bytes_before = self.read_sent_bytes()
            time.sleep(1)
            link_bytes = (self.read_sent_bytes() - bytes_before).max()
            if link_bytes <= MAX_DRAINED_LINK_BYTES:
                return
        print(
            f"After {DRAIN_TIMEOUT_SECONDS} s without a query, a link still sends {link_bytes} bytes a second",
            flush=True,
        )

    @contextlib.contextmanager
    def enter_node(self, node: str) -> Iterator[None]:
        """Makes the sockets and processes that this thread creates belong to `node`."""
        with (
            open("/proc/thread-self/ns/net") as original,
            open(self.namespace_paths[node]) as target,
        ):
            set_namespace(target.fileno())
            try:
                yield
            finally:
                set_namespace(original.fileno())

    @contextlib.contextmanager
    def run_servers(
        self, commands: dict[str, list[str | Path]], user: str | None = None
    ) -> Iterator[None]:
        processes = []
        try:
            for node, command in commands.items():
                with (
                    self.enter_node(node),
                    open(self.directory / f"{node}.log", "w") as log,
                ):
                    processes.append(
                        subprocess.Popen(
                            command,
                            stdout=log,
                            stderr=log,
                            user=user,
                            cwd=self.directory,
                        )
                    )
            yield
        finally:
            for process in processes:
                process.terminate()
            deadline = time.monotonic() + STOP_TIMEOUT_SECONDS
            for process in processes:
                with contextlib.suppress(subprocess.TimeoutExpired):
                    process.wait(deadline - time.monotonic())
                process.kill()
