#!/usr/bin/env python3
"""Checks that a binary opens the data directories and restores the backups of earlier releases.

Each release fills a cluster of real processes, and answers queries of every row. The new binary must
give the same answers from those directories, from their replicas, and from that release's backups.
Needs psycopg.
"""

import argparse
import json
import os
import random
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from contextlib import contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path

import psycopg
from psycopg.conninfo import make_conninfo

NODES = ["s000", "s001", "s002", "s003"]
PORTS_PER_CLUSTER = 4 * len(NODES)
BULK_ROW_COUNT = 40_000
TIMEOUT_SECONDS = 60
PASSWORD = "a long passphrase"

INITIAL_SCHEMA = "CREATE TABLE seeded (id BIGINT PRIMARY KEY, name TEXT);"
DEFINITIONS = """\
CREATE TABLE readings (meter BIGINT, taken_at TIMESTAMP, kwh DECIMAL(12,3), volts DOUBLE PRECISION, \
note TEXT, PRIMARY KEY (meter, taken_at)) WITH (retention = '100 years', retention_column = 'taken_at')
CREATE TABLE all_types (a BOOLEAN, b SMALLINT, c INTEGER DEFAULT 7, d NUMERIC, e REAL, f VARCHAR(20), \
g DATE, h TIME, i TIMESTAMPTZ, j INTERVAL, k TEXT[], l TEXT)
CREATE TABLE meters (meter BIGINT PRIMARY KEY, tariff TEXT) WITH (nodes = 's000')
CREATE TABLE model (factor_id BIGINT, variables TEXT[], states INTEGER[], weight DOUBLE PRECISION)
CREATE VIEW totals AS SELECT tariff, sum(kwh) AS kwh FROM readings JOIN meters USING (meter) GROUP BY 1
""".splitlines()
ADDED_COLUMN = "ALTER TABLE readings ADD COLUMN quality INTEGER"
HOMES = dict.fromkeys(["seeded", "readings", "all_types", "model"], NODES) | {
    "meters": ["s000"]
}
QUERIES = [f"SELECT cutwise_node, * FROM {table}" for table in HOMES] + [
    "SELECT * FROM totals",
    "SELECT date_trunc('day', taken_at), count(*), sum(kwh), max(volts) FROM readings GROUP BY 1",
    "SELECT taken_at, kwh FROM readings WHERE meter = 1017",
    "SELECT * FROM marginals('model', NULL)",
]
# Each has a statement that earlier releases refuse, further statements, and a query of the result.
LATER_FEATURES = {
    "uuid": [
        "CREATE TABLE devices (id UUID)",
        "INSERT INTO devices VALUES ('a0eebc99-9c0b-4ef8-bb6d-6bb9bd380a11')",
        "SELECT cutwise_node, * FROM devices",
    ],
    "dropped column": [
        "CREATE TABLE reshaped AS SELECT g AS a, g + 1 AS b, g + 2 AS c FROM generate_series(1, 99) g",
        "ALTER TABLE reshaped DROP COLUMN b",
        "ALTER TABLE reshaped RENAME COLUMN c TO b",
        "SELECT cutwise_node, * FROM reshaped",
    ],
    "replicated table": [
        "CREATE TABLE rates (id INTEGER PRIMARY KEY, rate REAL) WITH (distribution = 'replicated')",
        "INSERT INTO rates SELECT g, g / 4.0 FROM generate_series(1, 999) g",
        "DELETE FROM rates WHERE id % 7 = 0",
        "SELECT * FROM rates",
    ],
    "write to several homes": [
        "DELETE FROM seeded WHERE id % 100 = 3",
        "UPDATE seeded SET name = 'changed' WHERE id % 100 = 4",
        "SELECT * FROM seeded WHERE id % 100 IN (3, 4)",
    ],
    "restore point": [
        "SELECT pg_create_restore_point('earlier')",
        "DELETE FROM seeded WHERE id % 100 = 5",
        "BEGIN; SET TRANSACTION SNAPSHOT 'earlier'; SELECT cutwise_node, * FROM seeded",
    ],
}

Answers = dict[str, list[bytes]]


@dataclass
class Cluster:
    binary: Path
    dsns: list[str]
    pids: list[int]

    def run_sql(self, node_index: int, *statements: str) -> None:
        with psycopg.connect(self.dsns[node_index], autocommit=True) as connection:
            for statement in statements:
                connection.execute(statement.encode())

    def run_command(self, node_index: int, *arguments: str | Path) -> None:
        command = [self.binary, *arguments, "--dsn", self.dsns[node_index]]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def read_answers(self, queries: list[str], **login: str) -> Answers:
        """Returns the sorted text of each query's rows."""
        answers = {}
        for query in queries:
            with psycopg.connect(
                make_conninfo(self.dsns[0], **login), autocommit=True
            ) as connection:
                preamble, _, select = query.rpartition("; ")
                connection.execute(
                    f"SET cutwise.unavailable_timeout = '{TIMEOUT_SECONDS}s'".encode()
                )
                connection.execute(preamble.encode())
                with connection.cursor().copy(
                    f"COPY ({select}) TO STDOUT".encode()
                ) as copy:
                    answers[query] = sorted(b"".join(copy).splitlines())
        return answers

    def check_answers(self, stage: str, expected: Answers, **login: str) -> None:
        for query, rows in self.read_answers(list(expected), **login).items():
            if rows != expected[query]:
                examples = sorted(set(rows) ^ set(expected[query]))[:4]
                raise AssertionError(
                    f"{stage}: {query} has {len(rows)} rows, expected {len(expected[query])}; "
                    f"differing rows: {examples!r}"
                )


@contextmanager
def run_cluster(
    binary: Path, bundle: Path, data_directory: Path, base_port: int
) -> Iterator[Cluster]:
    description = data_directory / "cluster.json"
    description.unlink(missing_ok=True)
    options = ["--bundle", str(bundle), "--data-dir", str(data_directory)]
    with (bundle.parent / "cluster.log").open("a") as log:
        process = subprocess.Popen(
            [binary, "cluster", "up", *options, "--base-port", str(base_port)],
            stdout=log,
            stderr=log,
        )
    try:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not description.exists():
            if process.poll() is not None or time.monotonic() > deadline:
                raise AssertionError(f"{binary} did not start on {data_directory}")
            time.sleep(0.1)
        nodes = json.loads(description.read_text())["nodes"]
        yield Cluster(binary, [n["dsn"] for n in nodes], [n["pid"] for n in nodes])
    finally:
        process.terminate()
        process.wait()


def write_bundle(bundle: Path) -> None:
    for index, node in enumerate(NODES):
        (bundle / "data" / node).mkdir(parents=True)
        rows = "".join(f"{index * 1000 + id},{node}-{id}\n" for id in range(1000))
        (bundle / "data" / node / "seeded.csv").write_text("id,name\n" + rows)
    links = [
        {"source": source, "target": target, "bandwidth_bps": 10**9, "latency_ms": 1}
        for source, target in zip(NODES, NODES[1:] + NODES[:1])
    ]
    topology = {"nodes": [{"id": node} for node in NODES], "links": links}
    (bundle / "topology.json").write_text(json.dumps(topology))
    (bundle / "schema.sql").write_text(INITIAL_SCHEMA)


def load_readings(dsn: str, node_index: int) -> None:
    """Loads enough rows for a segment with a summary, in no order of time."""
    generator = random.Random(node_index)
    with (
        psycopg.connect(dsn, autocommit=True) as connection,
        connection.cursor().copy("COPY readings FROM STDIN") as copy,
    ):
        for index in generator.sample(range(BULK_ROW_COUNT), BULK_ROW_COUNT):
            hour, meter = divmod(index, 100)
            note = f"inspected pole {generator.getrandbits(40):x} of feeder {meter}"
            copy.write_row(
                (
                    node_index * 1000 + meter,
                    f"2025-03-{1 + hour // 24:02} {hour % 24:02}:00",
                    generator.randrange(10**6) / 1000,
                    generator.gauss(230, 3),
                    generator.choice([None, "ok", "größer", note]),
                )
            )


def fill_cluster(cluster: Cluster) -> None:
    """Leaves rows in segments and in logs, with deletions from both."""
    cluster.run_sql(
        0,
        *DEFINITIONS,
        f"CREATE ROLE analyst READONLY PASSWORD '{PASSWORD}'",
        "CREATE TABLE dropped (id INTEGER)",
        "INSERT INTO dropped VALUES (1)",
        "DROP TABLE dropped",
        "INSERT INTO meters SELECT g, 'tariff ' || g % 5 FROM generate_series(0, 3999) g",
    )
    for index, dsn in enumerate(cluster.dsns):
        load_readings(dsn, index)
    cluster.run_sql(0, ADDED_COLUMN)
    for index in range(len(NODES)):
        variables = f"'{{v{index},v{index + 1}}}'"
        cluster.run_sql(
            index,
            "SET cutwise.scope = 'local'",
            f"INSERT INTO readings SELECT {index * 1000} + g, '2024-01-01', g, 0, 'late', g "
            "FROM generate_series(0, 99) g",
            "DELETE FROM readings WHERE meter % 17 = 2",
            "UPDATE readings SET quality = 1, kwh = kwh + 1 WHERE meter % 100 = 17",
            "DELETE FROM seeded WHERE id % 10 = 0",
            "INSERT INTO all_types (a) VALUES (NULL)",
            "INSERT INTO all_types VALUES (true, -32768, 2147483647, 1e40 + 0.10, 'NaN', '', "
            "'0001-01-01', '23:59:59.999999', '2025-03-30 01:30+02', '1 mon -3 days 4 s', "
            "'{a,NULL,\"b c\"}', repeat('long text ', 20000))",
            "INSERT INTO all_types SELECT g % 2 = 0, g, g * g, g / 7.0, g / 3.0, 'v' || g, "
            "DATE '2025-01-01' + g, TIME '00:00' + g * INTERVAL '1 s', to_timestamp(g * 1e5), "
            "g * INTERVAL '25 h', ARRAY['x', g::text], md5(g::text) FROM generate_series(1, 9000) g",
            f"INSERT INTO model SELECT 1, {variables}, ARRAY[g / 2, g % 2], g + {index + 1} "
            "FROM generate_series(0, 3) g",
        )


def record_refused_changes(cluster: Cluster) -> None:
    """Leaves errors in the voters' files, which get a snapshot after 32 catalog changes."""

    def create_table(node_index: int, name: str) -> None:
        with suppress(
            psycopg.errors.DuplicateTable, psycopg.errors.SerializationFailure
        ):
            cluster.run_sql(node_index, f"CREATE TABLE {name} (id INTEGER)")

    with ThreadPoolExecutor(len(NODES)) as executor:
        for name in (f"contested_{number}" for number in range(40)):
            list(executor.map(create_table, range(len(NODES)), [name] * len(NODES)))


def use_later_features(cluster: Cluster) -> dict[str, str]:
    """Returns the query of each feature that the cluster's release has."""
    queries = {}
    for name, (probe, *statements, query) in LATER_FEATURES.items():
        try:
            cluster.run_sql(1, probe)
        except (psycopg.NotSupportedError, psycopg.ProgrammingError, psycopg.DataError):
            continue
        cluster.run_sql(1, *statements)
        queries[name] = query
    return queries


def list_backup_files(directory: Path) -> Iterator[tuple[int, str, Path]]:
    for table, homes in HOMES.items():
        for home in homes:
            yield NODES.index(home), table, directory / f"{table}-{home}.backup"


def check_release(
    old_binary: Path, binary: Path, directory: Path, base_port: int
) -> str:
    bundle, data_directory = directory / "bundle", directory / "data"
    write_bundle(bundle)
    with run_cluster(old_binary, bundle, data_directory, base_port) as cluster:
        record_refused_changes(cluster)
        fill_cluster(cluster)
        features = use_later_features(cluster)
        expected = cluster.read_answers(QUERIES + list(features.values()))
        assert all(expected.values()), "a query of the old release has no rows"
        for index, table, path in list_backup_files(directory):
            cluster.run_command(index, "backup", "--table", table, path)
        has_grid_backup = "--restore-point" in subprocess.check_output(
            [old_binary, "backup", "--help"], text=True
        )
        if has_grid_backup:
            cluster.run_command(0, "backup", directory / "grid-backup")
        # The other nodes shut down normally.
        for pid in cluster.pids[2:]:
            os.kill(pid, signal.SIGKILL)

    with run_cluster(binary, bundle, data_directory, base_port) as cluster:
        cluster.check_answers("first start", expected)
        cluster.check_answers("old role", expected, user="analyst", password=PASSWORD)
        cluster.run_sql(0, "CREATE TABLE added (id INTEGER)")
        for index in range(len(NODES)):
            cluster.run_sql(index, "INSERT INTO added VALUES (1)")
            with suppress(psycopg.errors.UniqueViolation):
                cluster.run_sql(index, f"INSERT INTO seeded VALUES ({index}001, '')")
                raise AssertionError("a stored primary key was inserted again")
        os.kill(cluster.pids[2], signal.SIGKILL)
        cluster.check_answers("replicas", expected)
    with run_cluster(binary, bundle, data_directory, base_port) as cluster:
        added_rows = {"SELECT id FROM added": [b"1"] * len(NODES)}
        cluster.check_answers("second start", expected | added_rows)

    with run_cluster(binary, bundle, directory / "restored", base_port) as cluster:
        cluster.run_sql(0, *DEFINITIONS, ADDED_COLUMN)
        for index, _, path in list_backup_files(directory):
            cluster.run_command(index, "restore", path)
        cluster.check_answers("fragment backups", {q: expected[q] for q in QUERIES})
    if has_grid_backup:
        with run_cluster(binary, bundle, directory / "grid", base_port) as cluster:
            cluster.run_command(0, "restore", "--replace", directory / "grid-backup")
            current = {q: rows for q, rows in expected.items() if "SNAPSHOT" not in q}
            cluster.check_answers(
                "grid backup", current, user="analyst", password=PASSWORD
            )

    row_count = sum(map(len, expected.values()))
    extras = list(features) + ["grid backup"] * has_grid_backup
    return f"{row_count} rows are equal; later features: {', '.join(extras) or 'none'}"


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("binary", type=Path)
    parser.add_argument("old_binaries", type=Path, nargs="+")
    parser.add_argument("--base-port", type=int, default=23500)
    arguments = parser.parse_args()
    directory = Path(tempfile.mkdtemp(prefix="cutwise-compatibility-"))
    failure_count = 0
    with ProcessPoolExecutor(len(arguments.old_binaries)) as executor:
        results = {
            old_binary: executor.submit(
                check_release,
                old_binary.resolve(),
                arguments.binary.resolve(),
                directory / str(index),
                arguments.base_port + index * PORTS_PER_CLUSTER,
            )
            for index, old_binary in enumerate(arguments.old_binaries)
        }
        for old_binary, result in results.items():
            error = result.exception()
            failure_count += error is not None
            outcome = f"FAILED: {error!r}" if error else result.result()
            print(f"{old_binary.name}: {outcome}", flush=True)
    if failure_count:
        sys.exit(f"{failure_count} releases failed; the files remain in {directory}")
    shutil.rmtree(directory)


if __name__ == "__main__":
    main()
