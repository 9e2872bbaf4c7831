"""Starts a cluster on this machine, and observes its processes."""

import base64
import contextlib
import itertools
import json
import os
import re
import resource
import ssl
import subprocess
import sys
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit
from urllib.request import ProxyHandler, Request, build_opener, urlopen

import psycopg
import pyarrow.parquet as pq
from psycopg.conninfo import make_conninfo
from reference import Record

# A node is large if it has at least this fraction of the largest node's rows.
LARGE_NODE_FRACTION = 1 / 30
TIMEOUT_REFERENCE_FACTOR = 3
STARTUP_TIMEOUT_SECONDS = 600
CONNECTING_THREAD_COUNT = 16
MACHINE_TIMEOUT_SECONDS = 3600
STATUS_TIMEOUT_SECONDS = 3
CONNECT_TIMEOUT_SECONDS = 10
DIRECT_OPENER = build_opener(ProxyHandler({}))
LINK_BYTES_PATTERN = r'cutwise_link_sent_bytes_total\{peer="(.*)"\} (\S+)'


def resolve_path(text: str) -> Path:
    """Path("./cutwise") would lose its directory, and be searched in PATH."""
    return Path(text).absolute()


def raise_file_limit() -> None:
    """Each connection and each emulated host takes a descriptor."""
    _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))


def download_file(url: str, timeout_seconds: float) -> bytes:
    with DIRECT_OPENER.open(url, timeout=timeout_seconds) as response:
        return bytes(response.read())


class Cluster:
    def __init__(
        self, manifest_path: Path, settings: list[str], timeout_seconds: float = 600
    ) -> None:
        self.nodes = {
            node["id"]: node for node in json.loads(manifest_path.read_text())["nodes"]
        }
        self.directory = manifest_path.parent
        self.settings, self.timeout_seconds = settings, timeout_seconds
        self.ca_path = manifest_path.parent / "credentials/ca.pem"

    def connect_to_node(self, node: str) -> psycopg.Connection:
        return self.open_session({"node": node})

    def get_dsn(self, node: str) -> str:
        dsn: str = self.nodes[node]["dsn"]
        if not self.ca_path.exists():
            return dsn
        return make_conninfo(dsn, sslmode="verify-full", sslrootcert=str(self.ca_path))

    def list_set_statements(self, query: Record) -> list[str]:
        seconds = self.timeout_seconds + TIMEOUT_REFERENCE_FACTOR * query.get(
            "reference_seconds", 0
        )
        settings = [
            f"statement_timeout = {round(1000 * seconds)}",
            *self.settings,
            *query.get("settings", []),
        ]
        return [f"SET {setting}" for setting in settings]

    def open_session(self, query: Record) -> psycopg.Connection:
        connection = psycopg.connect(
            self.get_dsn(query["node"]),
            autocommit=True,
            connect_timeout=CONNECT_TIMEOUT_SECONDS,
        )
        for statement in self.list_set_statements(query):
            connection.execute(statement)
        return connection

    def wait_until_ready(self) -> float:
        """Waits until every node can read every fragment. Returns the monotonic time at which the first could."""
        deadline = time.monotonic() + STARTUP_TIMEOUT_SECONDS

        def wait_for_node(name: str) -> None:
            while cause := self.find_unready_cause(name):
                if time.monotonic() > deadline:
                    sys.exit(
                        f"node {name} is not ready after {STARTUP_TIMEOUT_SECONDS} s: {cause}"
                    )
                time.sleep(0.2)

        # The first node waits for all others to start. Signals interrupt only the main thread.
        wait_for_node(next(iter(self.nodes)))
        ready_time = time.monotonic()
        with ThreadPoolExecutor(CONNECTING_THREAD_COUNT) as threads:
            list(threads.map(wait_for_node, self.nodes))
        return ready_time

    def find_unready_cause(self, name: str) -> str | None:
        try:
            with self.connect_to_node(name) as connection:
                row = connection.execute(
                    "SELECT node FROM cutwise.nodes WHERE NOT is_readable LIMIT 1"
                ).fetchone()
        except psycopg.Error as error:
            return str(error)
        return f"it cannot read from {row[0]}" if row else None

    def fetch_metrics(self, name: str) -> str:
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        url, dsn = self.nodes[name]["metrics_url"], urlsplit(self.nodes[name]["dsn"])
        request = Request(url)
        if url.startswith("https:"):
            context.load_verify_locations(self.ca_path)
            login = base64.b64encode(f"{dsn.username}:{dsn.password}".encode())
            request.add_header("Authorization", f"Basic {login.decode()}")
        with urlopen(
            request, timeout=self.timeout_seconds, context=context
        ) as response:
            return str(response.read(), "utf-8")

    def read_metric(self, name: str, metric: str) -> float:
        [value] = re.findall(
            rf"^cutwise_{metric} (\S+)", self.fetch_metrics(name), re.MULTILINE
        )
        return float(value)

    def read_link_bytes(self, names: list[str]) -> dict[str, float]:
        """Returns the bytes that the nodes `names` have sent on each of their links."""
        return {
            f"{name} {peer}": float(value)
            for name in names
            for peer, value in re.findall(LINK_BYTES_PATTERN, self.fetch_metrics(name))
        }

    def has_local_nodes(self) -> bool:
        return any("pid" in node for node in self.nodes.values())

    def list_machine_urls(self) -> list[str]:
        return sorted(
            {
                node["machine_url"]
                for node in self.nodes.values()
                if "machine_url" in node
            }
        )

    def fetch_machine_statuses(self) -> dict[str, Record]:
        """Returns the status of each other machine that answers, by its URL."""

        def fetch_status(url: str) -> Record | None:
            with contextlib.suppress(OSError):
                return dict(
                    json.loads(download_file(f"{url}/status", STATUS_TIMEOUT_SECONDS))
                )
            return None

        urls = [] if self.has_local_nodes() else self.list_machine_urls()
        with ThreadPoolExecutor(CONNECTING_THREAD_COUNT) as threads:
            statuses = zip(urls, threads.map(fetch_status, urls), strict=True)
            return {url: status for url, status in statuses if status}

    def wait_for_machines(self) -> None:
        """A machine answers once its nodes have started, and have all their rows."""
        deadline = time.monotonic() + MACHINE_TIMEOUT_SECONDS
        urls = set() if self.has_local_nodes() else set(self.list_machine_urls())
        for attempt in itertools.count():
            urls -= self.fetch_machine_statuses().keys()
            if not urls:
                return
            message = f"{len(urls)} machines have not answered, such as {min(urls)}"
            if time.monotonic() > deadline:
                sys.exit(f"after {MACHINE_TIMEOUT_SECONDS} s, {message}")
            if attempt % 20 == 0:
                print(message, flush=True)
            time.sleep(1)

    def read_cpu_seconds(self) -> dict[str, float]:
        """Leaves out a node that has exited, or whose machine does not answer."""
        seconds = {
            name: value
            for status in self.fetch_machine_statuses().values()
            for name, value in status["cpu_seconds"].items()
        }
        for name, node in self.nodes.items():
            with contextlib.suppress(OSError, KeyError):
                # The clock that clock_getcpuclockid(3) returns on Linux.
                seconds[name] = time.clock_gettime(~node["pid"] << 3 | 2)
        return seconds

    def bind_large_nodes(self, bundle: Path) -> None:
        """Binds each large node to one core. The largest nodes get different cores."""
        row_counts = {
            name: sum(
                pq.read_metadata(path).num_rows
                for path in (bundle / "data" / name).rglob("*.parquet")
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


@contextlib.contextmanager
def start_on_one_core(binary: Path, bundle: Path, base_port: int) -> Iterator[Cluster]:
    """Starts all nodes on the first core, and moves this process to the others."""
    # A node counts its cores when it starts.
    cores = sorted(os.sched_getaffinity(0))
    os.sched_setaffinity(0, cores[:1])
    with start_cluster(binary, bundle, bundle / "cluster", base_port) as manifest_path:
        os.sched_setaffinity(0, cores[1:] or cores)
        yield Cluster(manifest_path, [])
