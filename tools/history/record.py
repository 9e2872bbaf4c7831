#!/usr/bin/env python3
"""Runs peak load against a cluster with empty tables, and records every request and reply."""

import argparse
import gzip
import json
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import closing
from pathlib import Path
from random import Random
from typing import Any, TextIO

import psycopg
from history import (
    CONNECTION_LOST,
    NOT_CONNECTED,
    SUCCESS,
    Operation,
    Query,
    format_operation,
)
from workload import WriteGenerator, create_audit_query, generate_query

QUERIES_PER_SECOND = 5
QUERY_WEIGHTS = {"join": 8, "marginals": 4, "aggregate": 3, "distinct": 2, "pruned": 3}
MUTATION_PROBABILITY = 0.4
# Keepalives end the connections of a machine that lost power.
CONNECTION_OPTIONS = "user=operator dbname=cutwise connect_timeout=20 keepalives_idle=2 keepalives_interval=2 keepalives_count=15"


class Client:
    """A connection to one node, which is opened again after any error."""

    def __init__(self, dsn: str, origin: float) -> None:
        self.dsn = dsn
        self.origin = origin
        self.connection: psycopg.Connection[Any] | None = None
        self.notices: list[str] = []

    def execute_operation(self, operation: Operation) -> None:
        """Sends `operation.sql`, and stores the times and the reply in `operation`."""
        self.notices = operation.notices
        failure_status = NOT_CONNECTED
        operation.start = time.monotonic() - self.origin
        try:
            if self.connection is None:
                self.connection = psycopg.connect(self.dsn, autocommit=True)
                self.connection.add_notice_handler(
                    lambda notice: self.notices.append(notice.message_primary or "")
                )
                self.connection.execute("SET statement_timeout = '60s'")
            failure_status = CONNECTION_LOST
            operation.start = time.monotonic() - self.origin
            cursor = self.connection.execute(operation.sql)
            operation.end = time.monotonic() - self.origin
            operation.rows = [list(row) for row in cursor] if cursor.description else []
        except psycopg.Error as error:
            operation.end = time.monotonic() - self.origin
            operation.status = error.sqlstate or failure_status
            operation.message = str(error)
            self.close()

    def close(self) -> None:
        if self.connection is not None:
            self.connection.close()
            self.connection = None


class Recorder:
    def __init__(self, dsns: dict[str, str], start_time: float, output: TextIO) -> None:
        self.dsns = dsns
        self.nodes = list(dsns)
        self.origin = time.monotonic() + start_time - time.time()
        self.output = output
        self.output_lock = threading.Lock()

    def open_client(self, node: str) -> closing[Client]:
        return closing(Client(self.dsns[node], self.origin))

    def wait_until(self, seconds: float) -> None:
        time.sleep(max(0, self.origin + seconds - time.monotonic()))

    def record_operation(
        self, client: Client, operation: Operation, scheduled: float
    ) -> None:
        self.wait_until(scheduled)
        operation.scheduled = scheduled
        client.execute_operation(operation)
        with self.output_lock:
            self.output.write(format_operation(operation))

    def record_query(self, query: Query, scheduled: float) -> None:
        with self.open_client(query.node) as client:
            self.record_operation(client, query, scheduled)

    def retry_statement(self, node: str, sql: str) -> Operation:
        """Repeats `sql`, unrecorded, until it succeeds or 60 s pass. Returns the last attempt."""
        deadline = time.monotonic() + 60
        with self.open_client(node) as client:
            while True:
                operation = Operation(node=node, sql=sql)
                client.execute_operation(operation)
                if operation.status == SUCCESS or time.monotonic() > deadline:
                    return operation
                time.sleep(0.5)

    def load_initial_rows(self, generator: WriteGenerator) -> None:
        node = self.nodes[generator.index]
        self.retry_statement(
            node, "SELECT count(*) FROM meters WHERE cutwise_node = current_node()"
        )
        with self.open_client(node) as client:
            for write in generator.generate_initial_writes():
                self.record_operation(client, write, time.monotonic() - self.origin)
                if write.status != SUCCESS:
                    raise RuntimeError(f"initial {write} failed: {write.message}")

    def run_writer(self, generator: WriteGenerator, duration: int) -> None:
        random = Random(generator.random.random())
        phase = random.random()
        with self.open_client(self.nodes[generator.index]) as client:
            for tick in range(2 * duration - 2):
                if tick % 2 == 0:
                    write = generator.generate_insertion("readings")
                elif random.random() < MUTATION_PROBABILITY:
                    write = generator.generate_mutation()
                else:
                    continue
                self.record_operation(client, write, phase + tick / 2)
                generator.record_outcome(write)

    def run_load(self, duration: int, seed: int) -> None:
        random = Random(seed)
        generators = [
            WriteGenerator(self.nodes, index, seed) for index in range(len(self.nodes))
        ]
        with ThreadPoolExecutor(len(self.nodes) + 100 * QUERIES_PER_SECOND) as pool:
            list(pool.map(self.load_initial_rows, generators))
            for sql in (
                "ANALYZE",
                "EXPLAIN " + generate_query(random, self.nodes, "join").sql,
            ):
                result = self.retry_statement(self.nodes[0], sql)
                print(
                    sql,
                    result.status,
                    *(row[0] for row in result.rows),
                    sep="\n",
                    flush=True,
                )
            if (delay := time.monotonic() - self.origin) > 0:
                raise RuntimeError(
                    f"the initial load ended {delay:.1f} s after --start-time"
                )
            tasks = [
                pool.submit(self.run_writer, generator, duration)
                for generator in generators
            ]
            for tick in range(duration * QUERIES_PER_SECOND):
                kind = random.choices(
                    list(QUERY_WEIGHTS), list(QUERY_WEIGHTS.values())
                )[0]
                scheduled = tick / QUERIES_PER_SECOND
                self.wait_until(scheduled)
                tasks.append(
                    pool.submit(
                        self.record_query,
                        generate_query(random, self.nodes, kind),
                        scheduled,
                    )
                )
            for task in tasks:
                task.result()
        self.retry_statement(
            self.nodes[0], generate_query(random, self.nodes, "aggregate").sql
        )
        self.record_query(
            create_audit_query(self.nodes), time.monotonic() - self.origin
        )


def read_dsns(config_directory: Path, base_port: int | None) -> dict[str, str]:
    password = (config_directory / "credentials/operator.password").read_text().strip()
    dsns = {}
    for index, node in enumerate(
        json.loads((config_directory / "topology.json").read_text())["nodes"]
    ):
        if base_port is None:
            host, mesh_port = node["address"].rsplit(":", 1)
            port = int(mesh_port) + 1000
        else:
            host, port = "127.0.0.1", base_port + 4 * index
        dsns[node["id"]] = (
            f"host={host} port={port} password={password} {CONNECTION_OPTIONS}"
        )
    return dsns


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "--config",
        type=Path,
        required=True,
        help="directory of topology.json and credentials",
    )
    parser.add_argument(
        "--base-port", type=int, help="the nodes' --base-port, if they use one"
    )
    parser.add_argument(
        "--start-time",
        type=float,
        required=True,
        help="Unix time at which the load starts",
    )
    parser.add_argument("--duration", type=int, required=True, help="seconds of load")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument(
        "--output", type=Path, required=True, help="the history, as gzipped JSON Lines"
    )
    arguments = parser.parse_args()
    with gzip.open(arguments.output, "wt", compresslevel=3) as output:
        recorder = Recorder(
            read_dsns(arguments.config, arguments.base_port),
            arguments.start_time,
            output,
        )
        recorder.run_load(arguments.duration, arguments.seed)


if __name__ == "__main__":
    main()
