"""A private network whose links relay.c emulates packet by packet, also across machines.

Each node, each machine's data server and each driver is a host in a network namespace of its own.
It needs root, /dev/net/tun, iproute2 and a C compiler, and changes nothing outside those namespaces.
"""

import contextlib
import ctypes
import fcntl
import json
import os
import socket
import struct
import subprocess
import tempfile
from collections.abc import Iterable, Iterator
from pathlib import Path

from reference import Record

CLONE_NEWNET = 0x40000000
TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
SO_RCVBUFFORCE = 33
UDP_BUFFER_BYTES = 16 << 20
# The relay stands for hardware, so busy nodes must not slow it.
RELAY_NICENESS = -15
DRIVER_HOST_COUNT = 4000
LINK_MODES = ("up", "silent", "reset")
LINK_PIPE = "links.pipe"
LIBC = ctypes.CDLL(None, use_errno=True)


def needs_overlay(topology: Record) -> bool:
    """The nodes' own emulation has neither jitter, nor loss, nor outages."""
    return any("loss_percent" in link for link in topology["links"])


def format_host_address(host_index: int) -> str:
    return f"198.18.{host_index // 200}.{host_index % 200 + 1}"


def enter_new_namespace(host_index: int) -> tuple[int, int]:
    """Moves this thread into a new network namespace. Returns the descriptors of it and of its TUN device."""
    if LIBC.unshare(CLONE_NEWNET):
        raise SystemExit(
            f"emulated links need root: unshare failed: {os.strerror(ctypes.get_errno())}"
        )
    device = os.open("/dev/net/tun", os.O_RDWR | os.O_NONBLOCK)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"mesh", IFF_TUN_NO_PI))
    commands = f"""link set lo up
        address add {format_host_address(host_index)}/16 dev mesh
        link set mesh txqueuelen 5000 up"""
    subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
    return os.open("/proc/thread-self/ns/net", os.O_RDONLY), device


def format_link_command(source: int, target: int, link: Record, mode: str) -> str:
    """`link` has the fields of a link of topology.json."""
    return (
        f"link {source} {target} {LINK_MODES.index(mode)} {link['bandwidth_bps']} {link['latency_ms'] / 1000} "
        f"{link.get('jitter_ms', 0) / 1000} {link.get('loss_percent', 0) / 100}"
    )


def write_commands(pipe_path: Path, commands: Iterable[str]) -> None:
    with pipe_path.open("w") as pipe:
        pipe.writelines(f"{command}\n" for command in commands)


def list_link_commands(topology: Record) -> list[str]:
    indexes = {node["id"]: index for index, node in enumerate(topology["nodes"])}
    return [
        format_link_command(indexes[link[source]], indexes[link[target]], link, "up")
        for link in topology["links"]
        for source, target in (("source", "target"), ("target", "source"))
    ]


@contextlib.contextmanager
def run_relay(
    nodes: list[Record],
    local_hosts: list[int],
    listen_address: tuple[str, int],
    pipe_path: Path,
) -> Iterator[dict[int, list[str]]]:
    """Leaves this thread in the namespace of the last of `local_hosts`.

    `nodes` are all those of cluster.json. Yields the prefix of a command that runs on each local host.
    """
    routes = {
        host_index: f"{socket.gethostbyname(node['host'])} {node['relay_port']}"
        for node in nodes
        for host_index in (node["host_index"], node["machine_host_index"])
    }
    with (
        tempfile.TemporaryDirectory() as directory,
        socket.socket(type=socket.SOCK_DGRAM) as udp_socket,
    ):
        udp_socket.bind(listen_address)
        namespaces, devices = zip(*map(enter_new_namespace, local_hosts), strict=True)
        udp_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, UDP_BUFFER_BYTES)
        executable = Path(directory) / "relay"
        subprocess.check_call(
            ["cc", "-O2", "-o", executable, Path(__file__).with_name("relay.c")]
        )
        pipe_path.unlink(missing_ok=True)
        os.mkfifo(pipe_path, 0o600)
        pipe = os.open(pipe_path, os.O_RDWR)
        arguments = [len(nodes), len(routes) + DRIVER_HOST_COUNT, udp_socket.fileno()]
        with subprocess.Popen(
            [executable, *map(str, arguments)],
            stdin=pipe,
            pass_fds=[udp_socket.fileno(), *devices],
        ) as relay:
            try:
                os.setpriority(os.PRIO_PROCESS, relay.pid, RELAY_NICENESS)
                write_commands(
                    pipe_path,
                    [
                        *(
                            f"device {host} {device}"
                            for host, device in zip(local_hosts, devices, strict=True)
                        ),
                        *(f"route {host} {route}" for host, route in routes.items()),
                    ],
                )
                yield {
                    host: ["nsenter", f"--net=/proc/{os.getpid()}/fd/{namespace}"]
                    for host, namespace in zip(local_hosts, namespaces, strict=True)
                }
            finally:
                relay.kill()


@contextlib.contextmanager
def join_overlay(manifest_path: Path) -> Iterator[None]:
    """Lets this thread, and those that it starts, reach the hosts of a configuration's cluster.json."""
    nodes = json.loads(manifest_path.read_text())["nodes"]
    if "host_index" not in nodes[0]:
        yield
        return
    host_index = (
        1
        + max(node["machine_host_index"] for node in nodes)
        + os.getpid() % DRIVER_HOST_COUNT
    )
    with (
        tempfile.TemporaryDirectory() as directory,
        run_relay(nodes, [host_index], ("0.0.0.0", 0), Path(directory) / LINK_PIPE),
    ):
        yield
