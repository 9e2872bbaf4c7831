"""A topology as network namespaces, joined by veth pairs that `tc tbf` limits to each link's rate.

Every node has one address, and the kernel forwards along shortest paths. The namespaces have no
link to the host, so their servers are reachable only through `Network.enter_node`.
"""

import contextlib
import ctypes
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, TypeVar

CLONE_NEWNET = 0x40000000
START_TIMEOUT_SECONDS = 180
STOP_TIMEOUT_SECONDS = 20

T = TypeVar("T")
LinkBytes = dict[tuple[str, str], int]


def set_namespace(file_descriptor: int) -> None:
    if ctypes.CDLL(None, use_errno=True).setns(file_descriptor, CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "setns failed")


class Network:
    def __init__(self, topology: dict[str, Any]) -> None:
        self.nodes: list[str] = [node["id"] for node in topology["nodes"]]
        self.addresses = {
            node: f"10.200.{index // 250}.{index % 250 + 1}"
            for index, node in enumerate(self.nodes)
        }
        self.namespaces = {node: f"cutwise-{os.getpid()}-{node}" for node in self.nodes}
        # The interface that leads to a neighbour has the neighbour's name.
        self.rates_bps: dict[str, dict[str, int]] = {node: {} for node in self.nodes}
        for link in topology["links"]:
            self.rates_bps[link["source"]][link["target"]] = link["bandwidth_bps"]
            self.rates_bps[link["target"]][link["source"]] = link["bandwidth_bps"]

    @contextlib.contextmanager
    def create_namespaces(self) -> Iterator[None]:
        with contextlib.ExitStack() as cleanup:
            for namespace in self.namespaces.values():
                subprocess.run(["ip", "netns", "add", namespace], check=True)
                cleanup.callback(
                    subprocess.run, ["ip", "netns", "delete", namespace], check=False
                )
            for node in self.nodes:
                pairs = [
                    f"link add name {peer} type veth peer name {node} netns {self.namespaces[peer]}"
                    for peer in self.rates_bps[node]
                    if node < peer
                ]
                self.run_batch("ip", node, pairs)
            for node in self.nodes:
                self.configure_node(node)
            yield

    def configure_node(self, node: str) -> None:
        with self.enter_node(node):
            for name, value in [("ip_forward", 1), ("tcp_slow_start_after_idle", 0)]:
                Path("/proc/sys/net/ipv4", name).write_text(str(value))
            # A new namespace inherits these from the host. Its address is on the loopback device.
            for name in ["arp_announce", "arp_ignore", "rp_filter"]:
                for path in Path("/proc/sys/net/ipv4/conf").glob(f"*/{name}"):
                    path.write_text("0")
        commands = [f"address add {self.addresses[node]}/32 dev lo"]
        commands += [
            f"link set dev {device} up" for device in ["lo", *self.rates_bps[node]]
        ]
        commands += [
            f"route add {self.addresses[target]} via {self.addresses[hop]} dev {hop} onlink"
            for target, hop in self.find_first_hops(node).items()
        ]
        self.run_batch("ip", node, commands)
        shapers = [
            f"qdisc add dev {peer} root tbf rate {rate}bit burst 3100 latency 1s"
            for peer, rate in self.rates_bps[node].items()
        ]
        self.run_batch("tc", node, shapers)

    def find_first_hops(self, source: str) -> dict[str, str]:
        first_hops = {peer: peer for peer in self.rates_bps[source]}
        queue = list(first_hops)
        for node in queue:
            for peer in self.rates_bps[node]:
                if peer != source and peer not in first_hops:
                    first_hops[peer] = first_hops[node]
                    queue.append(peer)
        return first_hops

    def run_batch(self, program: str, node: str, commands: list[str]) -> None:
        command = [program, "-n", self.namespaces[node], "-batch", "-"]
        subprocess.run(command, input="\n".join(commands), text=True, check=True)

    @contextlib.contextmanager
    def enter_node(self, node: str) -> Iterator[None]:
        """Make the sockets and processes that this thread creates belong to `node`."""
        with (
            open("/proc/thread-self/ns/net") as original,
            open(f"/run/netns/{self.namespaces[node]}") as target,
        ):
            set_namespace(target.fileno())
            try:
                yield
            finally:
                set_namespace(original.fileno())

    @contextlib.contextmanager
    def run_servers(
        self,
        commands: dict[str, list[str | Path]],
        log_directory: Path,
        user: str | None = None,
    ) -> Iterator[None]:
        processes = []
        try:
            for node, command in commands.items():
                with (
                    self.enter_node(node),
                    open(log_directory / f"{node}.log", "w") as log,
                ):
                    processes.append(
                        subprocess.Popen(
                            command,
                            stdout=log,
                            stderr=log,
                            user=user,
                            cwd=log_directory,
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

    def retry_on_node(
        self, node: str, action: Callable[[], T], error_type: type[Exception]
    ) -> T:
        """Repeat `action` until the server of `node` has started."""
        deadline = time.monotonic() + START_TIMEOUT_SECONDS
        with self.enter_node(node):
            while time.monotonic() < deadline:
                with contextlib.suppress(error_type):
                    return action()
                time.sleep(0.2)
            return action()

    def read_sent_bytes(self) -> LinkBytes:
        """Return the kernel's count for each direction of each link, with Ethernet headers."""
        sent_bytes = {}
        for node in self.nodes:
            with self.enter_node(node):
                lines = Path("/proc/thread-self/net/dev").read_text().splitlines()
            for device, *counters in (line.replace(":", " ").split() for line in lines):
                if device in self.rates_bps[node]:
                    sent_bytes[node, device] = int(counters[8])
        return sent_bytes
