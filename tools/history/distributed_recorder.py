"""Runs the load of the distributed scenario, which adds writes to several homes.

Each write stores its id on each of its homes, so that one query shows which homes have it.
"""

from collections.abc import Callable
from functools import partial
from itertools import count
from random import Random
from typing import TextIO

from faults import Fault, Graph
from history import SUCCESS, DistributedWrite, Probe
from recorder import Recorder

WRITER_COUNT, READER_COUNT = 3, 3
MAX_DELAY_SECONDS = 0.4
KINDS = ["update", "insert", "delete", "transaction", "replace", "create_table"]
TABLE_DEFINITIONS = [
    "CREATE TABLE ledgers (id BIGINT PRIMARY KEY, write_ids TEXT)",
    "CREATE TABLE entries (write_id BIGINT PRIMARY KEY)",
    "CREATE TABLE generations (write_id BIGINT)",
]


def format_read(table_names: list[str]) -> str:
    """Returns a query of tables, homes and space-separated write ids."""
    return " UNION ALL ".join(
        f"SELECT '{name}', cutwise_node, "
        f"{'write_ids' if name == 'ledgers' else 'write_id::text'} FROM {name}"
        for name in table_names
    )


READ_SQL = format_read(["ledgers", "entries", "generations"])


def create_write(
    kind: str, node: str, write_id: int, homes: list[str]
) -> DistributedWrite:
    """For a `delete`, `write_id` and `homes` are those of the deleted `insert`."""
    predicate = f"cutwise_node IN ({', '.join(map(repr, homes))})"
    source = (
        f"SELECT cutwise_node, {write_id} AS write_id FROM ledgers WHERE {predicate}"
    )
    update = (
        f"UPDATE ledgers SET write_ids = write_ids || ' {write_id}' WHERE {predicate}"
    )
    insert = f"INSERT INTO entries (cutwise_node, write_id) {source}"
    sql, tables = {
        "update": (f"{update} RETURNING cutwise_node", ["ledgers"]),
        "insert": (insert, ["entries"]),
        "delete": (
            (
                f"DELETE FROM entries WHERE write_id IN (SELECT {write_id} * id FROM ledgers) "
                "RETURNING cutwise_node"
            ),
            ["entries"],
        ),
        "transaction": (f"BEGIN; {insert}; {update}; COMMIT", ["ledgers", "entries"]),
        "replace": (
            (
                "BEGIN; TRUNCATE generations; "
                f"INSERT INTO generations (cutwise_node, write_id) {source}; COMMIT"
            ),
            ["generations"],
        ),
        "create_table": (
            f"CREATE TABLE copy_{write_id} AS {source}",
            [f"copy_{write_id}"],
        ),
    }[kind]
    return DistributedWrite(
        node=node, sql=sql, kind=kind, write_id=write_id, homes=homes, tables=tables
    )


class DistributedRecorder(Recorder):
    def __init__(
        self,
        dsns: dict[str, str],
        start_time: float,
        output: TextIO,
        graph: Graph,
        faults: list[Fault],
    ) -> None:
        super().__init__(dsns, start_time, output)
        self.write_ids = count(1)
        self.created_tables: list[str] = []

    def record_write(
        self, random: Random, kind: str, write_id: int, homes: list[str]
    ) -> bool:
        """Returns whether the write was acknowledged."""
        write = create_write(kind, random.choice(self.nodes), write_id, homes)
        self.record_query(write, self.get_time())
        return write.status == SUCCESS

    def run_distributed_writer(self, random: Random, duration: int) -> None:
        insertions: list[tuple[int, list[str]]] = []
        while (now := max(0, self.get_time())) < duration - 1:
            self.wait_until(now + random.uniform(0, MAX_DELAY_SECONDS))
            kind, write_id = random.choice(KINDS), next(self.write_ids)
            homes = random.sample(self.nodes, random.randint(1, len(self.nodes)))
            if kind == "replace":
                homes = self.nodes
            elif kind == "delete":
                if not insertions:
                    continue
                write_id, homes = insertions.pop(random.randrange(len(insertions)))
            if not self.record_write(random, kind, write_id, homes):
                continue
            if kind == "insert":
                insertions.append((write_id, homes))
            elif kind == "create_table":
                self.created_tables.append(f"copy_{write_id}")

    def run_distributed_reader(self, random: Random, duration: int) -> None:
        while (now := max(0, self.get_time())) < duration - 1:
            read = Probe(
                node=random.choice(self.nodes), sql=READ_SQL, claim="atomicity"
            )
            self.record_query(read, now + random.uniform(0, MAX_DELAY_SECONDS))

    def plan_tasks(self, seed: int, duration: int) -> list[Callable[[], None]]:
        return [
            partial(task, Random(f"{seed}/{name}/{index}"), duration)
            for name, task, task_count in (
                ("writer", self.run_distributed_writer, WRITER_COUNT),
                ("reader", self.run_distributed_reader, READER_COUNT),
            )
            for index in range(task_count)
        ]

    def run_load(self, duration: int, seed: int) -> None:
        self.create_tables(TABLE_DEFINITIONS)
        rows = ", ".join(f"('{node}', 1, '')" for node in self.nodes)
        self.record_initial_write(
            Probe(
                node=self.nodes[0],
                sql=f"INSERT INTO ledgers (cutwise_node, id, write_ids) VALUES {rows}",
                claim="setup",
            )
        )
        self.record_initial_write(create_write("replace", self.nodes[0], 0, self.nodes))
        super().run_load(duration, seed)
        # No abandoned write may keep a table locked.
        random = Random(seed)
        for kind in ("transaction", "replace"):
            self.record_write(random, kind, next(self.write_ids), self.nodes)
        sql = " UNION ALL ".join(
            [READ_SQL, *(format_read([name]) for name in self.created_tables)]
        )
        self.record_query(
            Probe(node=self.nodes[0], sql=sql, claim="audit"), self.get_time()
        )
