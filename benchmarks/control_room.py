#!/usr/bin/env python3
"""Times routed writes, inference, schema changes, the dashboard and queries during outages on a local cluster.

Each statement runs three times unless it changes the schema. Every answer is checked.
"""

import argparse
import base64
import json
import os
import random
import signal
import subprocess
import tempfile
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from urllib.parse import urlparse

import psycopg

READABLE = "cutwise_node IN (SELECT node FROM cutwise.nodes WHERE is_readable)"

# Each returns the sum of the meter ids, one on each node that it includes.
LIVE_QUERIES = [
    "SELECT sum(id) FROM live",
    "SELECT sum(DISTINCT id) FROM live",
    "SELECT sum(id) FROM live JOIN registry USING (id)",
    "SELECT sum(live.id) FROM registry LEFT JOIN live USING (id)",
    "SELECT sum(id) FROM live a JOIN live b USING (id)",
    "SELECT sum(id) FROM registry WHERE id IN (SELECT id FROM live)",
    "SELECT sum(peak) FROM (SELECT max(id) AS peak FROM live GROUP BY id) peaks",
    "SELECT sum(id) OVER (ORDER BY id) FROM live ORDER BY 1 DESC LIMIT 1",
    "SELECT sum(id) FROM (SELECT * FROM live UNION SELECT * FROM live) merged",
    "SELECT sum(variable::integer * probability) FROM marginals('live_model', NULL)",
]
REFRESH_SECONDS = 5


@contextmanager
def print_duration(label: str) -> Iterator[None]:
    start_time = time.monotonic()
    yield
    print(f"{time.monotonic() - start_time:8.3f} s  {label}", flush=True)


def time_statement(
    connection: psycopg.Connection, text: str, expected: object, run_count: int = 3
) -> None:
    """`expected` is the first value of the result, or else the command tag."""
    for _ in range(run_count):
        with print_duration(" ".join(text.split())[:120]):
            cursor = connection.execute(text.encode())
            actual = (
                cursor.fetchall()[0][0] if cursor.description else cursor.statusmessage
            )
        assert actual == expected, f"{text}: expected {expected}, found {actual}"


def time_writes(connection: psycopg.Connection, home: str, row_count: int) -> None:
    connection.execute(
        "DROP TABLE IF EXISTS readings, copied CASCADE; CREATE TABLE readings (id bigint, kw integer)"
    )
    # Each value has 10 pseudo-random bits, which no encoding can shorten.
    value = "id * id % 1000003 * id % 1000003 % 1000"
    rows = f"id, {value} FROM generate_series(1::bigint, {row_count}) AS id"
    for name in ["current_node()", f"'{home}'"]:
        text = f"INSERT INTO readings (cutwise_node, id, kw) SELECT {name}, {rows}"
        time_statement(connection, text, f"INSERT 0 {row_count}", 1)
        time_statement(
            connection,
            f"UPDATE readings SET kw = 0 WHERE cutwise_node = {name} AND id = 1",
            "UPDATE 1",
        )
    for predicate in ["true", READABLE]:
        time_statement(
            connection,
            f"SELECT count(*) FROM readings WHERE {predicate}",
            2 * row_count,
        )
    time_statement(
        connection, "ALTER TABLE readings ADD PRIMARY KEY (id)", "ALTER TABLE", 1
    )
    source = "SELECT * FROM readings WHERE cutwise_node = current_node()"
    time_statement(
        connection, f"CREATE TABLE copied AS {source}", f"SELECT {row_count}", 1
    )
    for change in ["RENAME kw TO power", "DROP COLUMN power"]:
        time_statement(connection, f"ALTER TABLE copied {change}", "ALTER TABLE", 1)
    connection.execute("CREATE TEMP TABLE ids (id bigint PRIMARY KEY, kw integer)")
    time_statement(connection, f"INSERT INTO ids {source}", f"INSERT 0 {row_count}", 1)
    with print_duration("100 single-row inserts into that temporary table"):
        for index in range(100):
            connection.execute("INSERT INTO ids VALUES (%s, 0)", [-index])
    connection.execute("DROP TABLE ids")


def time_inference(connection: psycopg.Connection, variable_count: int) -> None:
    """The model is a chain whose neighbours prefer equal states."""
    connection.execute(
        f"""DROP TABLE IF EXISTS model, status CASCADE;
        CREATE TABLE status AS SELECT 'v0' AS variable, 1 AS state;
        CREATE TABLE model AS SELECT id / 4 AS factor_id,
            ARRAY['v' || id / 4, 'v' || id / 4 + 1] AS variables,
            ARRAY[id / 2 % 2, id % 2]::integer[] AS states,
            CASE WHEN id / 2 % 2 = id % 2 THEN 3 ELSE 1 END::float8 AS weight
        FROM generate_series(0::bigint, {4 * variable_count - 5}) AS id;
        CREATE VIEW scenario AS SELECT factor_id, variables, states,
            CASE factor_id WHEN 0 THEN 4 - weight ELSE weight END AS weight FROM model;
        CREATE VIEW inverted AS SELECT factor_id, variables, states, 4 - weight AS weight FROM model;
        CREATE VIEW halved AS SELECT * FROM model WHERE factor_id % 2 = 0;
        CREATE VIEW joined AS SELECT model.* FROM model JOIN status ON factor_id <> state""".encode()
    )
    evidence = "(SELECT json_object_agg(variable, state) FROM status)"
    for model, argument, expected in [
        ("model", """'{"v0": 1}'""", 0.75),
        ("model", evidence, 0.75),
        ("scenario", evidence, 0.25),
        ("inverted", evidence, 0.25),
        ("halved", evidence, 0.75),
        ("joined", evidence, 0.75),
    ]:
        time_statement(
            connection,
            f"SELECT probability FROM marginals('{model}', '{{v1}}', {argument}) WHERE state = 1",
            expected,
        )
    text = f"SELECT sum(state) FROM most_probable_states('model', NULL, {evidence})"
    time_statement(connection, text, variable_count)


def time_load(binary: Path, dsn: str, table: str, path: Path) -> None:
    with print_duration(f"cutwise load {path.name}, {path.stat().st_size} bytes"):
        command = [str(binary), "load", "--dsn", dsn, f"--table={table}", str(path)]
        subprocess.run(command, check=True, capture_output=True)


def format_models(variable_count: int) -> dict[str, str]:
    """Returns one Markov chain with random probabilities of three digits, by file name."""
    generator = random.Random(1)
    bif = ["network chain {}"]
    bif += [
        f"variable v{index} {{ type discrete [2] {{ off, on }}; }}"
        for index in range(variable_count)
    ]
    bif.append("probability (v0) { table 0.25, 0.75; }")
    uai = [f"BAYES {variable_count}", "2 " * variable_count, f"{variable_count} 1 0"]
    uai += [f"2 {index - 1} {index}" for index in range(1, variable_count)]
    uai.append("2 0.25 0.75")
    for index in range(1, variable_count):
        weights = (generator.randrange(1, 1000) for _ in range(2))
        off, on = (f"{weight / 1000} {(1000 - weight) / 1000}" for weight in weights)
        bif.append(
            f"probability (v{index} | v{index - 1}) {{ (off) {off}; (on) {on}; }}"
        )
        uai.append(f"4 {off} {on}")
    return {"model.bif": "\n".join(bif), "model.uai": "\n".join(uai)}


def time_model_files(
    binary: Path, dsn: str, directory: Path, variable_count: int
) -> None:
    with psycopg.connect(dsn, autocommit=True) as connection:
        for name, content in format_models(variable_count).items():
            connection.execute(
                "CREATE TABLE loaded AS SELECT * FROM model WITH NO DATA"
            )
            (directory / name).write_text(content)
            time_load(binary, dsn, "loaded", directory / name)
            text = (
                "SELECT round(100 * max(probability)) FROM marginals('loaded', '{v0}')"
            )
            time_statement(connection, text, 75, 1)
            connection.execute("DROP TABLE loaded")


def time_dashboard(nodes: list[dict[str, str]]) -> None:
    """Times the page's requests, after every node has run five queries."""
    for node in nodes:
        with psycopg.connect(node["dsn"], autocommit=True) as connection:
            connection.execute("SET cutwise.scope = 'local'")
            for _ in range(5):
                connection.execute("SELECT count(*) FROM readings")
    credentials = urlparse(nodes[0]["dsn"]).netloc.split("@")[0].encode()
    headers = {"Authorization": f"Basic {base64.b64encode(credentials).decode()}"}
    for path in ["mesh", "queries", "queries/3", f"nodes/{len(nodes) - 1}/links"] * 3:
        url = nodes[0]["metrics_url"].replace("metrics", f"api/{path}")
        with (
            print_duration(f"GET /api/{path}"),
            urllib.request.urlopen(urllib.request.Request(url, None, headers)) as reply,
        ):
            report = json.load(reply)
        node_count = report.get("node_count") or len(report["nodes"])
        assert node_count == (1 if "links" in path else len(nodes)), path


def run_benchmarks(binary: Path, dsn: str, directory: Path) -> None:
    connection = psycopg.connect(dsn, autocommit=True)
    nodes = connection.execute(
        "SELECT node, hop_count FROM cutwise.nodes ORDER BY 2"
    ).fetchall()
    print("the farthest home and its hops:", nodes[-1])
    for row_count in [1000, 1_000_000]:
        print(f"{row_count} rows")
        time_writes(connection, nodes[-1][0], row_count)
        path = directory / "central.csv"
        rows = (
            f"{nodes[index % len(nodes)][0]},{-index},{index * 7919 % 1000}\n"
            for index in range(row_count)
        )
        path.write_text("cutwise_node,id,kw\n" + "".join(rows))
        time_load(binary, dsn, "readings", path)
        time_statement(connection, "SELECT count(*) FROM readings", 3 * row_count, 1)
        time_inference(connection, row_count // 4)
        time_model_files(binary, dsn, directory, row_count // 4)
    time_statement(
        connection, "SELECT count(*) FROM cutwise.cluster_queries WHERE is_running", 0
    )
    time_statement(
        connection, "SELECT count(*) FROM pg_stat_activity WHERE state = 'active'", 1
    )


def time_outages(nodes: list[dict[str, str]]) -> None:
    """Refreshes `LIVE_QUERIES` while distant nodes lose all their neighbours, which are paused."""
    ids = {node["id"]: index**3 + 1 for index, node in enumerate(nodes)}
    connection = psycopg.connect(nodes[0]["dsn"], autocommit=True)
    connection.execute(
        f"""CREATE TABLE meters (id bigint);
        CREATE TABLE factors (factor_id bigint, variables text[], states integer[], weight float8);
        CREATE VIEW live AS SELECT * FROM meters WHERE {READABLE};
        CREATE VIEW live_model AS SELECT * FROM factors WHERE {READABLE}""".encode()
    )
    for name, meter_id in ids.items():
        connection.execute(
            f"""INSERT INTO meters (cutwise_node, id) VALUES ('{name}', {meter_id});
            INSERT INTO factors (cutwise_node, factor_id, variables, states, weight)
            VALUES ('{name}', 1, ARRAY['{meter_id}'], ARRAY[0], 1)""".encode()
        )
    connection.execute(
        f"CREATE TABLE registry WITH (nodes = '{nodes[0]['id']}') AS SELECT id FROM meters".encode()
    )

    def run_query(text: str) -> tuple[float, int]:
        with psycopg.connect(nodes[0]["dsn"], autocommit=True) as client:
            notices: list[str] = []
            client.add_notice_handler(
                lambda notice: notices.append(notice.message_primary or "")
            )
            start_time = time.monotonic()
            actual = client.execute(text.encode()).fetchall()[0][0]
            duration = time.monotonic() - start_time
        omitted = "".join(notice for notice in notices if notice.startswith("left out"))
        included = [meter_id for name, meter_id in ids.items() if name not in omitted]
        assert actual == sum(included), f"{text}: {actual}, {notices}"
        return duration, len(ids) - len(included)

    spurs = """SELECT array_agg(CASE node WHEN source THEN target ELSE source END)
        FROM cutwise.nodes JOIN cutwise.links ON node IN (source, target)
        WHERE hop_count > 3 GROUP BY node ORDER BY count(*), node LIMIT 4"""
    for (neighbours,) in connection.execute(spurs).fetchall():
        for number in [signal.SIGSTOP, signal.SIGCONT]:
            for node in nodes:
                if node["id"] in neighbours:
                    os.kill(int(node["pid"]), number)
            for _ in range(3):
                with ThreadPoolExecutor(len(LIVE_QUERIES)) as pool:
                    duration, omitted_count = max(pool.map(run_query, LIVE_QUERIES))
                print(
                    f"{duration:8.3f} s  {number.name} {neighbours}: the slowest query omitted {omitted_count} nodes",
                    flush=True,
                )
                time.sleep(max(0, REFRESH_SECONDS - duration))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--binary", type=Path, default=Path("target/release/cutwise"))
    parser.add_argument("--nodes", default="64")
    parser.add_argument("--base-port", default="10000")
    arguments = parser.parse_args()
    with tempfile.TemporaryDirectory() as name:
        binary, directory = arguments.binary, Path(name)
        topology = subprocess.check_output(
            [binary, "generate", "topology", "--kind=mesh", "--nodes", arguments.nodes]
        )
        (directory / "topology.json").write_bytes(topology)
        command = [
            binary,
            "cluster",
            "up",
            f"--bundle={name}",
            f"--data-dir={name}/run",
            f"--base-port={arguments.base_port}",
        ]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as cluster:
            try:
                assert cluster.stdout and b"nodes are up" in cluster.stdout.readline()
                manifest = json.loads((directory / "run/cluster.json").read_text())
                run_benchmarks(binary, manifest["nodes"][0]["dsn"], directory)
                time_dashboard(manifest["nodes"])
                time_outages(manifest["nodes"])
            finally:
                cluster.terminate()


if __name__ == "__main__":
    main()
