"""The oracle, the cluster, and the copying of relations from one to the other."""

import contextlib
import json
import re
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from dataclasses import dataclass, field
from pathlib import Path

import psycopg
from psycopg import pq

NODE_COUNT = 4
SUPPORTED_TYPE = re.compile(
    r"(boolean|smallint|integer|bigint|real|double precision|text|date|interval"
    r"|numeric(\(\d+,\d+\))?|character varying(\(\d+\))?|time without time zone"
    r"|timestamp with(out)? time zone)(\[\])?"
)

Row = tuple[str | None, ...]


@dataclass
class Outcome:
    rows: list[Row] = field(default_factory=list)
    type_oids: list[int] = field(default_factory=list)
    sqlstate: str | None = None
    message: str = ""


class Database:
    def __init__(self, dsn: str) -> None:
        self.connection = psycopg.connect(dsn, autocommit=True)
        self.run_statement("SET statement_timeout = '10s'")

    def run_statement(self, sql: str) -> Outcome:
        result = self.connection.pgconn.exec_(sql.encode())
        if result.status == pq.ExecStatus.FATAL_ERROR:
            sqlstate = result.error_field(pq.DiagnosticField.SQLSTATE)
            if sqlstate is None:
                sys.exit(f"the connection was lost during: {sql}")
            message = result.error_field(pq.DiagnosticField.MESSAGE_PRIMARY) or b""
            return Outcome(sqlstate=sqlstate.decode(), message=message.decode())
        columns = range(result.nfields)
        rows = [
            tuple(
                None if value is None else value.decode()
                for value in (result.get_value(row, column) for column in columns)
            )
            for row in range(result.ntuples)
        ]
        return Outcome(rows, [result.ftype(column) for column in columns])

    def copy_rows(self, sql: str, data: bytes) -> bool:
        """Runs a `COPY FROM STDIN`, and returns whether it succeeded."""
        try:
            with self.connection.cursor().copy(sql.encode()) as copy:
                copy.write(data)
        except psycopg.DatabaseError:
            return False
        return True


class Oracle(Database):
    def run_query(self, sql: str) -> Outcome:
        """Runs `sql` and rolls it back, so that an error does not abort the test's transaction."""
        is_idle = self.connection.pgconn.transaction_status == pq.TransactionStatus.IDLE
        self.run_statement("BEGIN" if is_idle else "SAVEPOINT query")
        outcome = self.run_statement(sql)
        self.run_statement(
            "ROLLBACK" if is_idle else "ROLLBACK TO query; RELEASE query"
        )
        return outcome

    def run_reordered(self, sql: str, relations: list[str], seed: int) -> Outcome:
        """Runs `sql` on copies of `relations` whose rows are stored in a random order."""
        copies = "".join(
            f'CREATE TABLE reordered."{name}" AS TABLE "{name}" ORDER BY random();'
            for name in relations
        )
        return self.run_query(
            f"CREATE SCHEMA reordered; SELECT setseed(0.{seed}); {copies}"
            f" SET LOCAL search_path = reordered, pg_temp; {sql}"
        )

    def list_relations(self, sql: str) -> dict[str, bool]:
        """Maps each relation that a word of `sql` names to whether it is a system catalog."""
        words = ",".join(f'"{word}"' for word in re.findall(r"\w+", sql.lower()))
        relations = self.run_query(
            "SELECT relname, relnamespace = 'pg_catalog'::regnamespace FROM pg_class"
            f" WHERE relname = ANY ('{{{words}}}') AND pg_table_is_visible(oid)"
            " AND relkind IN ('r', 'p', 'v', 'S')"
        )
        return {str(name): is_system == "t" for name, is_system in relations.rows}


class Cluster:
    def __init__(self, dsns: list[str]) -> None:
        self.nodes = [Database(dsn) for dsn in dsns]
        # The columns and rows of each relation when it was last copied, and whether that succeeded.
        self.copies: dict[str, tuple[list[Row], list[Row], bool]] = {}

    def copy_relation(self, oracle: Oracle, name: str) -> bool:
        """Makes the table `name` equal to the oracle's relation. Returns false if it cannot."""
        columns = oracle.run_query(
            "SELECT quote_ident(attname), regexp_replace(regexp_replace("
            "format_type(atttypid, atttypmod) || CASE WHEN attcollation NOT IN (0, 100, 950)"
            " THEN ' with another collation' ELSE '' END, '^name', 'text'), '^(time\\w*)\\(.\\)', '\\1')"
            f" FROM pg_attribute WHERE attrelid = '\"{name}\"'::regclass"
            " AND attnum > 0 AND NOT attisdropped ORDER BY attnum"
        ).rows
        if not all(SUPPORTED_TYPE.fullmatch(str(column[1])) for column in columns):
            return False
        columns += oracle.run_query(
            "SELECT substring(pg_get_constraintdef(oid) FROM '^[^)]*.') FROM pg_constraint"
            f" WHERE conrelid = '\"{name}\"'::regclass AND contype = 'p'"
        ).rows
        content = oracle.run_query(f'TABLE "{name}"')
        if content.sqlstate:
            return False
        if self.copies.get(name, ())[:2] != (columns, content.rows):
            is_loaded = self.load_table(name, columns, content.rows)
            self.copies[name] = (columns, content.rows, is_loaded)
        return self.copies[name][2]

    def load_table(self, name: str, columns: list[Row], rows: list[Row]) -> bool:
        definition = ", ".join(" ".join(map(str, column)) for column in columns)
        self.drop_table(name)
        if (
            self.nodes[0]
            .run_statement(f'CREATE TABLE "{name}" ({definition})')
            .sqlstate
        ):
            return False
        return all(
            node.copy_rows(
                f'COPY "{name}" FROM STDIN', format_copy_data(rows[index::NODE_COUNT])
            )
            for index, node in enumerate(self.nodes[: len(rows)])
        )

    def drop_table(self, name: str) -> None:
        self.nodes[0].run_statement(f'DROP TABLE IF EXISTS "{name}"')
        self.copies.pop(name, None)


def format_copy_data(rows: list[Row]) -> bytes:
    escapes = str.maketrans({"\\": r"\\", "\t": r"\t", "\n": r"\n", "\r": r"\r"})
    lines = (
        "\t".join(r"\N" if value is None else value.translate(escapes) for value in row)
        for row in rows
    )
    return "".join(line + "\n" for line in lines).encode()


@contextlib.contextmanager
def start_cluster(binary: str, base_port: int) -> Iterator[Cluster]:
    """Starts a ring with fast links."""
    names = [f"s{index:03}" for index in range(NODE_COUNT)]
    links = [
        {"source": source, "target": target, "bandwidth_bps": 10**9, "latency_ms": 0.1}
        for source, target in zip(names, names[1:] + names[:1], strict=True)
    ]
    with tempfile.TemporaryDirectory() as bundle:
        topology = {"nodes": [{"id": name} for name in names], "links": links}
        Path(bundle, "topology.json").write_text(json.dumps(topology))
        description = Path(bundle, "cluster", "cluster.json")
        options = [f"--bundle={bundle}", f"--data-dir={description.parent}"]
        command = [binary, "cluster", "up", f"--base-port={base_port}", *options]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL) as process:
            try:
                while not description.exists():
                    if process.poll() is not None:
                        sys.exit(f"the cluster exited with status {process.returncode}")
                    time.sleep(0.2)
                nodes = json.loads(description.read_text())["nodes"]
                yield Cluster([node["dsn"] for node in nodes])
            finally:
                process.terminate()
