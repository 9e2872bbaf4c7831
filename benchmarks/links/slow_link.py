#!/usr/bin/env python3
"""Time single-row inserts beside a bulk load, on a link that is slower than its configuration.

Two nodes run in network namespaces, joined over IPv6 by a relay between TUN devices that applies the
true rate, the latency and the loss. The topology states 2 Mbit/s and 5 ms. Needs root and psycopg.
"""

import argparse
import asyncio
import contextlib
import ctypes
import fcntl
import json
import multiprocessing
import os
import random
import re
import socket
import statistics
import struct
import subprocess
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from threading import Thread
from urllib.request import ProxyHandler, build_opener

import psycopg

ADDRESSES = {"north": "fd00::1", "south": "fd00::2"}
TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
CLONE_NEWNET = 0x40000000
ETHERNET_HEADER_BYTES = 14
# A started node holds back acknowledgements for one lease.
STARTUP_SECONDS = 4
# Each node's listening and target address, like the ends of an SSH tunnel from north to south.
PROXIES = {
    "north": (("::1", 7000), (ADDRESSES["south"], 7100)),
    "south": ((ADDRESSES["south"], 7100), ("::1", 7000)),
}


def relay_packets(devices: list[int], arguments: argparse.Namespace) -> None:
    loop = asyncio.new_event_loop()
    idle_times = dict.fromkeys(devices, 0.0)
    load_time = loop.time() + STARTUP_SECONDS

    def forward_packet(source: int, target: int) -> None:
        packet, now = os.read(source, 65536), loop.time()
        if idle_times[source] > now + arguments.buffer_ms / 1000:
            return
        seconds = 8 * (len(packet) + ETHERNET_HEADER_BYTES) / arguments.true_bps
        idle_times[source] = max(idle_times[source], now) + seconds
        if random.random() >= arguments.loss_percent / 100:
            added_ms = arguments.added_latency_ms if now >= load_time else 0
            arrival_time = idle_times[source] + (arguments.latency_ms + added_ms) / 1000
            loop.call_at(arrival_time, os.write, target, packet)

    for source, target in (devices, devices[::-1]):
        loop.add_reader(source, forward_packet, source, target)
    loop.run_forever()


def copy_stream(source: socket.socket, target: socket.socket) -> None:
    target.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    with contextlib.suppress(OSError):
        while data := source.recv(65536):
            target.sendall(data)
        target.shutdown(socket.SHUT_WR)


def run_proxy(address: tuple[str, int], target_address: tuple[str, int]) -> None:
    listener = socket.create_server(address, family=socket.AF_INET6)
    while True:
        with contextlib.suppress(OSError):
            ends = (listener.accept()[0], socket.create_connection(target_address))
            for direction in (ends, ends[::-1]):
                Thread(target=copy_stream, args=direction, daemon=True).start()


def enter_new_namespace(address: str, congestion_control: str) -> int:
    """Move this thread into a new network namespace, and return its only TUN device."""
    if ctypes.CDLL(None, use_errno=True).unshare(CLONE_NEWNET) != 0:
        raise OSError(ctypes.get_errno(), "unshare failed")
    device = os.open("/dev/net/tun", os.O_RDWR)
    fcntl.ioctl(device, TUNSETIFF, struct.pack("16sH22x", b"mesh", IFF_TUN_NO_PI))
    commands = f"""link set lo up
        link set mesh up mtu 1520
        address add {address}/128 dev mesh nodad
        route add fd00::/64 dev mesh congctl {congestion_control}"""
    subprocess.run(["ip", "-batch", "-"], input=commands, text=True, check=True)
    return device


def start_cluster(arguments: argparse.Namespace, cleanup: contextlib.ExitStack) -> str:
    """Return the DSN of the last node, in whose namespace this thread stays."""
    directory = Path(cleanup.enter_context(tempfile.TemporaryDirectory()))
    topology = directory / "topology.json"
    nodes = [{"id": id_, "address": f"[{ip}]:7000"} for id_, ip in ADDRESSES.items()]
    if arguments.proxy:
        nodes[0]["address"], nodes[1]["address"] = "[::1]:7001", "[::1]:7000"
    link = {"source": "north", "target": "south", "bandwidth_bps": 2e6, "latency_ms": 5}
    topology.write_text(json.dumps({"nodes": nodes, "links": [link]}))
    (directory / "schema.sql").write_text(
        "CREATE TABLE bulk (value BIGINT); CREATE TABLE single (value BIGINT);"
    )
    subprocess.check_output([arguments.cutwise, "credentials", "--topology", topology])
    devices = []
    for name, address in ADDRESSES.items():
        devices.append(enter_new_namespace(address, arguments.congestion_control))
        if arguments.proxy:
            Thread(target=run_proxy, args=PROXIES[name], daemon=True).start()
        command = [arguments.cutwise, "node", "--topology", topology, "--id", name]
        command += ["--data-dir", directory / name, "--log-level", "error"]
        cleanup.callback(cleanup.enter_context(subprocess.Popen(command)).kill)
    relay = multiprocessing.get_context("fork").Process(
        target=relay_packets, args=(devices, arguments)
    )
    relay.start()
    cleanup.callback(relay.kill)
    time.sleep(STARTUP_SECONDS)
    password = (directory / "credentials/operator.password").read_text().strip()
    return f"postgresql://operator:{password}@[::1]:8000/cutwise"


def load_rows(dsn: str, row_count: int) -> float:
    """Return the seconds that a COPY of incompressible values takes."""
    text = "".join(f"{random.getrandbits(63)}\n" for _ in range(row_count))
    with psycopg.connect(dsn, autocommit=True) as connection:
        start_time = time.monotonic()
        with connection.cursor().copy("COPY bulk FROM STDIN") as copy:
            copy.write(text)
        seconds = time.monotonic() - start_time
        stored = connection.execute("SELECT count(*) FROM bulk").fetchone()
    if stored != (row_count,):
        raise RuntimeError(f"loaded {row_count} rows, but the table has {stored}")
    return seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("cutwise")
    parser.add_argument("--true-bps", type=float, default=1e6)
    parser.add_argument("--loss-percent", type=float, default=1)
    parser.add_argument("--latency-ms", type=float, default=5)
    parser.add_argument(
        "--added-latency-ms", type=float, default=0, help="from the start of the load"
    )
    parser.add_argument("--proxy", action="store_true", help="tunnel the link over TCP")
    parser.add_argument("--buffer-ms", type=float, default=500)
    parser.add_argument("--congestion-control", default="cubic")
    parser.add_argument("--load-seconds", type=float, default=15)
    arguments = parser.parse_args()
    row_count = int(arguments.load_seconds * arguments.true_bps / 64)
    with contextlib.ExitStack() as cleanup:
        dsn = start_cluster(arguments, cleanup)
        connection = cleanup.enter_context(psycopg.connect(dsn, autocommit=True))
        connection.execute("INSERT INTO single VALUES (0)")
        load = cleanup.enter_context(ThreadPoolExecutor()).submit(
            load_rows, dsn, row_count
        )
        latencies_ms = []
        while not load.done():
            start_time = time.monotonic()
            connection.execute("INSERT INTO single VALUES (1)")
            latencies_ms.append(1000 * (time.monotonic() - start_time))
            time.sleep(0.1)
        with build_opener(ProxyHandler({})).open(
            "http://[::1]:9000/metrics"
        ) as response:
            rates = re.findall(
                r"link_rate_percent\{.*\} (\d+)", response.read().decode()
            )
        print(
            f"insert median {statistics.median(latencies_ms):.0f} ms, "
            f"maximum {max(latencies_ms):.0f} ms; {row_count} rows loaded in "
            f"{load.result():.1f} s; measured rate {rates[0] if rates else '-'}%"
        )


if __name__ == "__main__":
    main()
