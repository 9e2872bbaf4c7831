"""Adds transactions, restore points and backups to the load of `churn`, and restores each backup at the end."""

import hashlib
import subprocess
import tempfile
from collections.abc import Callable
from functools import partial
from pathlib import Path
from random import Random
from typing import TextIO

from client import Client
from endpoints import Endpoints
from history import SUCCESS, Operation, Probe
from recorder import Recorder
from workload import TABLES

TRANSACTION_INTERVAL_SECONDS = 2
RESTORE_POINT_INTERVAL_SECONDS = 4
READ_COUNT = 4
BACKUP_INTERVAL = 3
"""One of this many restore points is saved."""

Interval = tuple[float, float]


class RestorePointRecorder(Recorder):
    """A read of a snapshot is recorded with the times at which the snapshot was taken."""

    def __init__(
        self, endpoints: Endpoints, start_time: float, output: TextIO, binary: Path
    ) -> None:
        super().__init__(endpoints.dsns, start_time, output)
        self.endpoints = endpoints
        self.binary = binary
        self.directory = tempfile.TemporaryDirectory()
        self.restore_points: dict[str, Interval] = {}
        self.backups: dict[str, str] = {}
        """The name of the backup of each saved restore point."""

    def run_statement(self, client: Client, node: str, sql: str) -> Operation:
        operation = Operation(node=node, sql=sql)
        client.execute_operation(operation)
        return operation

    def record_read(
        self,
        client: Client,
        random: Random,
        node: str,
        name: str,
        interval: Interval | None,
    ) -> Interval | None:
        """Returns the times of the snapshot, or None after an error, which closes `client`."""
        query = self.generate_random_query(random)
        query.node, query.snapshot_name = node, name
        client.execute_operation(query)
        if query.status == SUCCESS and interval:
            query.start, query.end = interval
        query.scheduled = query.start
        self.write_record(query)
        return (query.start, query.end) if query.status == SUCCESS else None

    def run_transaction(self, seed: int, second: int) -> None:
        random = Random(f"{seed}/transaction/{second}")
        node = random.choice(self.nodes)
        self.wait_until(second + random.random())
        with self.open_client(node) as client:
            begin = "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY"
            if self.run_statement(client, node, begin).status != SUCCESS:
                return
            interval = None
            for _ in range(READ_COUNT):
                name = f"transaction {second}"
                if not (
                    interval := self.record_read(client, random, node, name, interval)
                ):
                    return
                self.wait_until(self.get_time() + random.uniform(0, 3))

    def read_restore_point(self, random: Random, name: str) -> bool:
        node = random.choice(self.nodes)
        with self.open_client(node) as client:
            begin = self.run_statement(
                client, node, f"BEGIN; SET TRANSACTION SNAPSHOT '{name}'"
            )
            if begin.status != SUCCESS:
                self.write_record(Probe(claim="restore_point", **vars(begin)))
                return False
            return bool(
                self.record_read(client, random, node, name, self.restore_points[name])
            )

    def use_restore_point(self, seed: int, second: int, duration: int) -> None:
        random, name = Random(f"{seed}/restore point/{second}"), f"point {second}"
        node = random.choice(self.nodes)
        self.wait_until(second + random.random())
        with self.open_client(node) as client:
            creation = self.run_statement(
                client, node, f"SELECT pg_create_restore_point('{name}')"
            )
        self.write_record(Probe(claim="restore_point", **vars(creation)))
        if creation.status != SUCCESS:
            return
        self.restore_points[name] = (creation.start, creation.end)
        for time in sorted(random.uniform(second, duration) for _ in range(READ_COUNT)):
            self.wait_until(time)
            self.read_restore_point(random, name)

    def run_command(self, node: str, *arguments: str) -> Probe:
        probe = Probe(
            claim="backup", node=node, sql=" ".join(arguments), start=self.get_time()
        )
        result = subprocess.run(
            [self.binary, *arguments, self.directory.name],
            env=self.endpoints.build_environment(node),
            capture_output=True,
            text=True,
            check=False,
        )
        probe.end, probe.message = self.get_time(), result.stdout + result.stderr
        probe.status = SUCCESS if result.returncode == 0 else "failed"
        return probe

    def save_backups(self, seed: int, duration: int) -> None:
        random, interval = (
            Random(f"{seed}/backup"),
            BACKUP_INTERVAL * RESTORE_POINT_INTERVAL_SECONDS,
        )
        for second in range(interval // 2, duration - 5, interval):
            self.wait_until(second)
            # The command reports at once that its node is down at its start.
            node = random.choice(self.nodes)
            self.retry_statement(node, "SELECT 1")
            for name in list(self.restore_points)[-1:]:
                probe = self.run_command(node, "backup", f"--restore-point={name}")
                if probe.status == SUCCESS:
                    self.backups[name] = probe.message.split(" as ")[1].split(";")[0]
                if (
                    probe.status == SUCCESS
                    or "retrying" in probe.message
                    or "error connecting" not in probe.message
                ):
                    self.write_record(probe)

    def plan_tasks(self, seed: int, duration: int) -> list[Callable[[], None]]:
        return [
            partial(self.save_backups, seed, duration),
            *(
                partial(self.run_transaction, seed, second)
                for second in range(0, duration - 10, TRANSACTION_INTERVAL_SECONDS)
            ),
            *(
                partial(self.use_restore_point, seed, second, duration)
                for second in range(0, duration - 5, RESTORE_POINT_INTERVAL_SECONDS)
            ),
        ]

    def hash_rows(self, prefix: str) -> list[list[object]]:
        """Returns each table's row count and hash, after the statement `prefix`."""
        with self.open_client(self.nodes[0]) as client:
            connection = client.open_connection()
            connection.execute(prefix)
            tables = {
                table: sorted(
                    map(
                        repr, connection.execute(f"SELECT cutwise_node, * FROM {table}")
                    )
                )
                for table in TABLES
            }
        return [
            [table, len(rows), hashlib.sha256("".join(rows).encode()).hexdigest()]
            for table, rows in tables.items()
        ]

    def record_audit(self, random: Random) -> None:
        self.retry_statement(
            self.nodes[0], self.generate_query(random, "aggregate").sql
        )
        for name in self.restore_points:
            if not any(self.read_restore_point(random, name) for _ in range(3)):
                self.write_record(
                    Probe(
                        claim="restore_point",
                        node="",
                        sql=f"read {name}",
                        status="lost",
                    )
                )
        super().record_audit(random)
        for name, backup in self.backups.items():
            probe = self.run_command(
                random.choice(self.nodes), "restore", "--replace", f"--backup={backup}"
            )
            probe.rows = [
                self.hash_rows(f"BEGIN; SET TRANSACTION SNAPSHOT '{name}'"),
                self.hash_rows("BEGIN"),
            ]
            self.write_record(probe)
