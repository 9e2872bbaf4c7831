#!/usr/bin/env python3
"""Measures what a large DELETE or UPDATE, and a returning replica, cost statements on another table.

Starts a ring of four nodes with links of 2 Mbit/s and 5 ms, and binds each node to one core.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import psycopg
import pyarrow as pa
import pyarrow.parquet as pq
from numpy import arange
from numpy.random import default_rng

NODES = HOME, REPLICA, READER, _ = [f"s00{index}" for index in range(4)]
SCHEMA = f"""
CREATE TABLE readings (id BIGINT, bucket BIGINT) WITH (nodes = '{HOME}');
CREATE TABLE events (id BIGINT) WITH (nodes = '{HOME}');
"""
INTERVAL_SECONDS = 0.1
ROWS_PER_INSERT = 100


def write_bundle(directory: Path, row_count: int, seed: int) -> None:
    links = [
        {
            "source": source,
            "target": target,
            "bandwidth_bps": 2_000_000,
            "latency_ms": 5,
        }
        for source, target in zip(NODES, NODES[1:] + NODES[:1], strict=True)
    ]
    (directory / "data" / HOME).mkdir(parents=True)
    topology = {"nodes": [{"id": node} for node in NODES], "links": links}
    (directory / "topology.json").write_text(json.dumps(topology))
    (directory / "schema.sql").write_text(SCHEMA)
    buckets = default_rng(seed).integers(0, 100, row_count)
    buckets[0] = 10
    table = pa.table({"id": arange(row_count), "bucket": buckets})
    pq.write_table(table, directory / "data" / HOME / "readings.parquet")


class Cluster:
    def __init__(self, manifest_path: Path) -> None:
        self.nodes = {
            node["id"]: node for node in json.loads(manifest_path.read_text())["nodes"]
        }
        self.inserted_row_count = 0
        self.submitted_row_count = 0
        for node in NODES:
            self.bind_to_core(node)

    def bind_to_core(self, node: str) -> None:
        arguments = [str(NODES.index(node)), str(self.nodes[node]["pid"])]
        subprocess.run(["taskset", "-acp", *arguments], check=True, capture_output=True)

    def connect_to_node(self, node: str) -> psycopg.Connection:
        return psycopg.connect(self.nodes[node]["dsn"], autocommit=True)

    def run_statement(self, sql: str) -> None:
        with self.connect_to_node(HOME) as connection:
            connection.execute(sql)

    def insert_events(self, connection: psycopg.Connection) -> None:
        values = ", ".join(
            f"({value})" for value in default_rng().integers(0, 2**62, ROWS_PER_INSERT)
        )
        self.submitted_row_count += ROWS_PER_INSERT
        connection.execute(f"INSERT INTO events VALUES {values}")
        self.inserted_row_count += ROWS_PER_INSERT

    def count_events(self, connection: psycopg.Connection) -> None:
        minimum = self.inserted_row_count
        ((row_count,),) = connection.execute("SELECT count(*) FROM events")
        assert minimum <= row_count <= self.submitted_row_count

    def update_with_conflicts(self) -> None:
        with ThreadPoolExecutor() as pool:
            update = pool.submit(
                self.run_statement,
                "UPDATE readings SET id = 2 * id WHERE bucket BETWEEN 10 AND 19",
            )
            while not update.done():
                self.run_statement("UPDATE readings SET bucket = 10 WHERE id = 0")
                time.sleep(1)
            update.result()

    def restart_replica(self, erases_disk: bool) -> None:
        node = self.nodes[REPLICA]
        os.kill(node["pid"], signal.SIGKILL)
        if erases_disk:
            shutil.rmtree(node["data_dir"])
        time.sleep(18)
        node["pid"] = subprocess.Popen(node["command"], stderr=subprocess.DEVNULL).pid
        self.bind_to_core(REPLICA)
        time.sleep(40)

    def measure_phase(self, name: str, run_phase: Callable[[], None]) -> None:
        """Prints the latencies, from their scheduled times, of the statements beside `run_phase`."""
        is_finished, start_time = threading.Event(), time.monotonic()

        def repeat_request(
            node: str, send_request: Callable[[psycopg.Connection], None]
        ) -> str:
            latencies: list[float] = []
            error_count = 0
            with self.connect_to_node(node) as connection:
                scheduled_time = time.monotonic()
                while not is_finished.wait(scheduled_time - time.monotonic()):
                    try:
                        send_request(connection)
                    except psycopg.Error:
                        error_count += 1
                    latencies.append(time.monotonic() - scheduled_time)
                    scheduled_time += INTERVAL_SECONDS
            median = sorted(latencies)[len(latencies) // 2]
            return f"p50 {median:.3f} s, max {max(latencies):.3f} s, {error_count} of {len(latencies)} failed"

        with ThreadPoolExecutor() as pool:
            inserts = pool.submit(repeat_request, HOME, self.insert_events)
            queries = pool.submit(repeat_request, READER, self.count_events)
            try:
                run_phase()
                seconds = time.monotonic() - start_time
                time.sleep(3)
            finally:
                is_finished.set()
        print(
            f"{name}: {seconds:.1f} s | inserts {inserts.result()} | queries {queries.result()}",
            flush=True,
        )


def run_phases(cluster: Cluster) -> None:
    deletion = "DELETE FROM readings WHERE bucket < 10"
    try:
        cluster.measure_phase("idle", lambda: time.sleep(5))
        cluster.measure_phase("delete", lambda: cluster.run_statement(deletion))
        cluster.measure_phase("lagging replica", lambda: cluster.restart_replica(False))
        cluster.measure_phase("update", cluster.update_with_conflicts)
        cluster.measure_phase("empty replica", lambda: cluster.restart_replica(True))
    finally:
        os.kill(cluster.nodes[REPLICA]["pid"], signal.SIGKILL)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", default="target/release/cutwise")
    parser.add_argument("--rows", type=int, default=60_000_000)
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--base-port", default="10000")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as directory:
        bundle, data = Path(directory, "bundle"), Path(directory, "data")
        write_bundle(bundle, arguments.rows, arguments.seed)
        command = [
            arguments.binary,
            "cluster",
            "up",
            "--bundle",
            bundle,
            "--data-dir",
            data,
        ]
        with subprocess.Popen(
            [*command, "--base-port", arguments.base_port]
        ) as process:
            try:
                while not (data / "cluster.json").exists() and process.poll() is None:
                    time.sleep(0.2)
                run_phases(Cluster(data / "cluster.json"))
            finally:
                process.terminate()


if __name__ == "__main__":
    main()
