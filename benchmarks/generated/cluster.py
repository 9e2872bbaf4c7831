"""Starts a cluster on this machine, and observes its processes."""

import contextlib
import itertools
import json
import os
import subprocess
import sys
import time
from collections.abc import Iterator
from pathlib import Path

import psycopg
import pyarrow.parquet as pq
from reference import Record

# A node is large if it has at least this fraction of the largest node's rows.
LARGE_NODE_FRACTION = 1 / 30
TIMEOUT_REFERENCE_FACTOR = 3


class Cluster:
    def __init__(
        self, manifest_path: Path, settings: list[str], timeout_seconds: float = 600
    ) -> None:
        self.nodes = {
            node["id"]: node for node in json.loads(manifest_path.read_text())["nodes"]
        }
        self.settings, self.timeout_seconds = settings, timeout_seconds

    def connect_to_node(self, node: str) -> psycopg.Connection:
        return self.open_session({"node": node})

    def open_session(self, query: Record) -> psycopg.Connection:
        connection = psycopg.connect(self.nodes[query["node"]]["dsn"], autocommit=True)
        seconds = self.timeout_seconds + TIMEOUT_REFERENCE_FACTOR * query.get(
            "reference_seconds", 0
        )
        for setting in [f"statement_timeout = {round(1000 * seconds)}", *self.settings]:
            connection.execute(f"SET {setting}")
        return connection

    def read_cpu_seconds(self) -> dict[str, float]:
        """Leaves out a node that has exited."""
        seconds = {}
        for name, node in self.nodes.items():
            with contextlib.suppress(OSError):
                # The clock that clock_getcpuclockid(3) returns on Linux.
                seconds[name] = time.clock_gettime(~node["pid"] << 3 | 2)
        return seconds

    def bind_large_nodes(self, bundle: Path) -> None:
        """Binds each large node to one core. The largest nodes get different cores."""
        row_counts = {
            name: sum(
                pq.read_metadata(path).num_rows
                for path in (bundle / "data" / name).glob("*.parquet")
            )
            for name in self.nodes
        }
        threshold = LARGE_NODE_FRACTION * max(row_counts.values())
        names = sorted(
            (name for name in self.nodes if row_counts[name] >= threshold),
            key=lambda name: -row_counts[name],
        )
        for name, core in zip(names, itertools.cycle(sorted(os.sched_getaffinity(0)))):
            bind_process(self.nodes[name]["pid"], core)


def bind_process(pid: int, core: int) -> None:
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), {core})


@contextlib.contextmanager
def start_cluster(
    binary: Path, bundle: Path, data_directory: Path, base_port: int
) -> Iterator[Path]:
    """Yields the path of cluster.json."""
    manifest_path = data_directory / "cluster.json"
    arguments = [
        f"--bundle={bundle}",
        f"--data-dir={data_directory}",
        f"--base-port={base_port}",
    ]
    with subprocess.Popen(
        [binary, "cluster", "up", *arguments], stdout=subprocess.DEVNULL
    ) as process:
        try:
            while not manifest_path.exists():
                if process.poll() is not None:
                    sys.exit(f"the cluster exited with status {process.returncode}")
                time.sleep(0.2)
            yield manifest_path
        finally:
            process.terminate()
