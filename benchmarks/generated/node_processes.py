"""Starts and stops the node processes of one machine. Its cluster.json has their ids."""

import contextlib
import json
import os
import select
import signal
import subprocess
import threading
from pathlib import Path

from reference import Record


def read_nodes(directory: Path) -> list[Record]:
    return list(json.loads((directory / "cluster.json").read_text())["nodes"])


def write_manifest(directory: Path, nodes: list[Record]) -> None:
    temporary_path = directory / "cluster.tmp"
    temporary_path.touch(0o600)
    temporary_path.write_text(json.dumps({"nodes": nodes}))
    temporary_path.rename(directory / "cluster.json")


def start_node(node: Record, data_directory: Path) -> None:
    """Sets the pid of `node`."""
    with (data_directory / "cluster-logs" / f"{node['id']}.log").open("a") as log:
        process = subprocess.Popen(node["command"], stdout=log, stderr=log)
    node["pid"] = process.pid
    threading.Thread(target=process.wait, daemon=True).start()


def stop_nodes(nodes: list[Record]) -> None:
    """Waits until they have exited, also those that another process has restarted."""
    descriptors = []
    for node in nodes:
        with contextlib.suppress(KeyError, ProcessLookupError):
            descriptors.append(os.pidfd_open(node["pid"]))
            for number in (signal.SIGTERM, signal.SIGCONT):
                signal.pidfd_send_signal(descriptors[-1], number)
    for descriptor in descriptors:
        poller = select.poll()
        poller.register(descriptor, select.POLLIN)
        poller.poll()
        os.close(descriptor)
