"""The activity around the queries: the cluster's own work after a start, and the bundle's writes."""

import contextlib
import json
import threading
import time
from collections import Counter
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
from cluster import Cluster
from report import format_distribution

POLL_INTERVAL_SECONDS = 1
POLLED_NODE_COUNT = 16
# Heartbeats and timers stay below these rates.
IDLE_BYTES_PER_SECOND = 2000
IDLE_CPU_FRACTION = 0.1
IDLE_TIMEOUT_SECONDS = 300
WRITER_THREAD_COUNT = 64


def has_exceeded_rate(
    before: dict[str, float], after: dict[str, float], max_increase: float
) -> bool:
    return any(
        value - before.get(name, value) > max_increase for name, value in after.items()
    )


def wait_until_idle(
    cluster: Cluster,
    idle_seconds: float,
    start_time: float,
    timeout_seconds: float = IDLE_TIMEOUT_SECONDS,
) -> str:
    """Waits until a sample of the links, and all nodes, have been idle for `idle_seconds`."""
    names = list(cluster.nodes)[:: max(1, len(cluster.nodes) // POLLED_NODE_COUNT)]
    poll_time = active_time = time.monotonic()
    sent_bytes, cpu_seconds = cluster.read_link_bytes(names), cluster.read_cpu_seconds()
    while poll_time - active_time < idle_seconds:
        if poll_time - start_time > timeout_seconds:
            return f"Background work had not ended after {timeout_seconds} s"
        time.sleep(POLL_INTERVAL_SECONDS)
        previous_time, previous_bytes, previous_cpu = poll_time, sent_bytes, cpu_seconds
        poll_time = time.monotonic()
        sent_bytes, cpu_seconds = (
            cluster.read_link_bytes(names),
            cluster.read_cpu_seconds(),
        )
        interval = poll_time - previous_time
        is_sending = has_exceeded_rate(
            previous_bytes, sent_bytes, IDLE_BYTES_PER_SECOND * interval
        )
        if is_sending or has_exceeded_rate(
            previous_cpu, cpu_seconds, IDLE_CPU_FRACTION * interval
        ):
            active_time = poll_time
    return f"Background work had ended {active_time - start_time:.0f} s after the nodes were ready"


class BackgroundWriter:
    """Submits the statements of writes.jsonl at a fixed rate, whether or not the earlier ones have finished."""

    def __init__(
        self,
        cluster: Cluster,
        bundle: Path,
        statements_per_second: float,
        skipped_count: int,
    ) -> None:
        path = bundle / "writes.jsonl"
        lines = (
            path.read_text().splitlines()
            if statements_per_second and path.exists()
            else []
        )
        self.writes = [json.loads(line) for line in lines[skipped_count:]]
        self.cluster, self.rate = cluster, statements_per_second
        self.latencies: list[float] = []
        self.errors: Counter[str] = Counter()
        self.is_stopped = threading.Event()

    @contextlib.contextmanager
    def submit_writes(self) -> Iterator[None]:
        names = list({write["node"] for write in self.writes})
        with (
            contextlib.ExitStack() as stack,
            ThreadPoolExecutor(WRITER_THREAD_COUNT) as threads,
        ):
            opened = threads.map(self.cluster.connect_to_node, names)
            connections = {
                name: stack.enter_context(connection)
                for name, connection in zip(names, opened, strict=True)
            }
            scheduler = threads.submit(self.schedule_writes, threads, connections)
            try:
                yield
            finally:
                self.is_stopped.set()
                scheduler.result()

    def schedule_writes(
        self, threads: ThreadPoolExecutor, connections: dict[str, psycopg.Connection]
    ) -> None:
        start_time = time.monotonic()
        for index, write in enumerate(self.writes):
            scheduled_time = start_time + index / self.rate
            if self.is_stopped.wait(scheduled_time - time.monotonic()):
                return
            threads.submit(
                self.submit_write,
                connections[write["node"]],
                write["sql"],
                scheduled_time,
            )

    def submit_write(
        self, connection: psycopg.Connection, sql: str, scheduled_time: float
    ) -> None:
        try:
            connection.execute(sql)
            self.latencies.append(time.monotonic() - scheduled_time)
        except psycopg.Error as error:
            self.latencies.append(float("inf"))
            self.errors[f"{error.sqlstate}: {error}"] += 1

    def format_summary(self) -> str:
        lines = [f"Writes: latency in seconds: {format_distribution(self.latencies)}"]
        lines += [
            f"{count} failed with {error}"
            for error, count in self.errors.most_common(5)
        ]
        if self.writes and len(self.latencies) == len(self.writes):
            lines.append("writes.jsonl ended before the last query")
        return "\n  ".join(lines)
