"""Changes tables, views and roles through random nodes, and uses them through others."""

import time
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from functools import partial
from itertools import count, cycle
from random import Random

import psycopg
from catalog_workload import (
    CONCLUSIVE_STATUSES,
    ROLE_STATEMENT,
    ROLE_STATUSES,
    STATEMENTS,
    get_object_kind,
)
from client import Client
from endpoints import Endpoints
from faults import OUTAGE_KINDS, RECOVERY_SECONDS, Fault
from history import NOT_CONNECTED, SUCCESS, CatalogChange, CatalogRead, Probe
from recorder import Recorder, run_concurrently

CHANGE_INTERVAL_SECONDS = 1.5
NEW_ROLE_INTERVAL_SECONDS = 7


class CatalogRecorder:
    def __init__(
        self, recorder: Recorder, endpoints: Endpoints, faults: list[Fault], seed: int
    ) -> None:
        self.recorder = recorder
        self.endpoints = endpoints
        self.faults = faults
        self.random = Random(f"{seed}/catalog")
        self.object_names: list[str] = []
        self.last_changed = {kind: f"{kind}_0" for kind in STATEMENTS}

    def record_read(self, read: CatalogRead) -> None:
        start = self.recorder.get_time()
        if read.is_http:
            read.status, _ = self.endpoints.fetch_metrics(
                read.node, read.object_name, read.password
            )
            read.end = self.recorder.get_time()
        else:
            with (
                self.open_session(read.node, read.object_name, read.password)
                if read.password
                else self.recorder.open_client(read.node) as client
            ):
                client.execute_operation(read)
        # The login is part of the read.
        read.scheduled = read.start = start
        self.recorder.write_record(read)

    def read_object(self, node: str, object_name: str, is_final: bool = False) -> bool:
        """Records the reads that identify the object's version. Returns whether one was conclusive."""
        create_read = partial(
            CatalogRead, node=node, object_name=object_name, is_final=is_final
        )
        if get_object_kind(object_name) == "role":
            reads = [
                create_read(sql=ROLE_STATEMENT, password=password)
                for password in ("first", "second")
            ]
            reads.append(
                create_read(
                    is_http=True, password=self.random.choice(["first", "second"])
                )
            )
        else:
            reads = [create_read(sql=f"SELECT * FROM {object_name}")]
        run_concurrently([partial(self.record_read, read) for read in reads])
        return any(
            read.status in CONCLUSIVE_STATUSES and not read.is_http for read in reads
        )

    def change_object(self, object_name: str, version: int) -> bool:
        """Records one change and a read after it. Returns whether the change was acknowledged."""
        sql = STATEMENTS[get_object_kind(object_name)][version - 1].format(object_name)
        nodes = self.recorder.nodes
        for node in self.random.sample(nodes, 3):
            change = CatalogChange(
                node=node, sql=sql, object_name=object_name, version=version
            )
            self.recorder.record_query(change, self.recorder.get_time())
            if change.status != NOT_CONNECTED:
                break
        if change.status == SUCCESS:
            self.last_changed[get_object_kind(object_name)] = object_name
        self.read_object(self.random.choice(nodes), object_name)
        self.recorder.wait_until(change.start + CHANGE_INTERVAL_SECONDS)
        return change.status == SUCCESS

    def open_session(self, node: str, role: str, password: str) -> closing[Client]:
        return closing(
            Client(
                f"{self.endpoints.dsns[node]} user={role} password={password}",
                self.recorder.origin,
            )
        )

    def run_object_changes(
        self, object_name: str, last_version: int, duration: int
    ) -> bool:
        """Takes the object to `last_version`. Returns false if a change fails or the load ends."""
        sessions: list[tuple[Client, CatalogRead]] = []
        with ExitStack() as stack:
            for version in range(1, last_version + 1):
                if self.recorder.get_time() > duration or not self.change_object(
                    object_name, version
                ):
                    return False
                if sessions:
                    self.recorder.record_operation(
                        *sessions.pop(), self.recorder.get_time()
                    )
                if get_object_kind(object_name) != "role":
                    continue
                # The second session is used if the next version drops the role.
                for password in 2 * list(ROLE_STATUSES[version]):
                    node = self.random.choice(self.recorder.nodes)
                    client = stack.enter_context(
                        self.open_session(node, object_name, password)
                    )
                    with suppress(psycopg.Error):
                        client.open_connection()
                        read = CatalogRead(
                            node=node,
                            sql=ROLE_STATEMENT,
                            object_name=object_name,
                            login_version=version,
                        )
                        sessions.append((client, read))
        return True

    def run_changes(self, kind: str, duration: int) -> None:
        version_count = len(STATEMENTS[kind])
        is_covered = False
        for number in count():
            if self.recorder.get_time() > duration:
                return
            self.object_names.append(object_name := f"{kind}_{number}")
            last_version = self.random.choice(
                [version_count, self.random.randint(1, version_count)]
            )
            is_covered |= self.run_object_changes(
                object_name, last_version if is_covered else version_count, duration
            )

    def read_after_outage(self, node: str, kind: str, end: float) -> None:
        """Reads the most recently changed object of `kind` as soon as `node` accepts a client."""
        self.recorder.wait_until(end)
        while (
            not self.read_object(node, self.last_changed[kind])
            and self.recorder.get_time() < end + RECOVERY_SECONDS
        ):
            time.sleep(0.02)

    def query_as_new_role(self, second: int) -> None:
        """Creates a role without an access option, and queries a table as that role on another node."""
        role = f"unprivileged_{second}"
        creating_node, node = Random(role).sample(self.recorder.nodes, 2)
        sql = f"CREATE ROLE {role} PASSWORD 'first'"
        self.recorder.record_query(
            Probe(node=creating_node, sql=sql, claim="setup"), second
        )
        probe = Probe(node=node, sql="SELECT count(*) FROM meters", claim="access")
        with self.open_session(node, role, "first") as client:
            self.recorder.record_operation(client, probe, self.recorder.get_time())

    def plan_tasks(self, duration: int) -> list[Callable[[], None]]:
        tasks: list[Callable[[], None]] = [
            partial(self.query_as_new_role, second)
            for second in range(0, duration, NEW_ROLE_INTERVAL_SECONDS)
        ]
        for kind in STATEMENTS:
            tasks.append(partial(self.run_changes, kind, duration))
            tasks += [
                partial(self.read_after_outage, fault.nodes[0], kind, fault.end)
                for fault in self.faults
                if fault.kind in OUTAGE_KINDS and fault.end < duration
            ]
        return tasks

    def record_final_reads(self, nodes: list[str]) -> None:
        """Reads every object on two of `nodes`."""
        reads = [
            partial(self.read_object, node, object_name, is_final=True)
            for object_name, node in zip(sorted(2 * self.object_names), cycle(nodes))
        ]
        for index in range(0, len(reads), 16):
            run_concurrently(reads[index : index + 16])
