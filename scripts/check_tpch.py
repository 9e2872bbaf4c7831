#!/usr/bin/env python3
"""Runs the 22 TPC-H queries on a shaped mesh and compares each answer with PostgreSQL's.

Usage: scripts/with-postgres scripts/check_tpch.py --placement {colocated,independent,pinned}

With --write-bundle, it only writes a bundle with DuckDB's answers, for
benchmarks/generated/run.py --bundle. Install the requirements with:
pip install duckdb==1.5.5 duckdb-extension-tpch==1.5.5 psycopg
"""

import argparse
import contextlib
import json
import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Iterator
from importlib.resources import files
from pathlib import Path

import duckdb
import psycopg

# The rows of each fragmented table, and the key that selects a node.
CUSTOMER_KEYS = {
    "customer": ("customer", "c_custkey"),
    "orders": ("orders", "o_custkey"),
    "lineitem": ("lineitem JOIN orders ON o_orderkey = l_orderkey", "o_custkey"),
}
PART_AND_SUPPLIER_KEYS = {
    "part": ("part", "hash(p_partkey)"),
    "partsupp": ("partsupp", "hash(ps_partkey)"),
    "supplier": ("supplier", "hash(-s_suppkey)"),
}
PLACEMENTS = {
    "colocated": CUSTOMER_KEYS,
    "independent": CUSTOMER_KEYS | PART_AND_SUPPLIER_KEYS,
    "pinned": {},
}
TABLES = [*CUSTOMER_KEYS, *PART_AND_SUPPLIER_KEYS, "nation", "region"]


def generate_database(scale_factor: float) -> duckdb.DuckDBPyConnection:
    database = duckdb.connect()
    package = Path(str(files("duckdb_extension_tpch")))
    database.load_extension(str(next(package.rglob("tpch.duckdb_extension"))))
    database.execute("CALL dbgen(sf = ?)", [scale_factor])
    return database


def define_table(database: duckdb.DuckDBPyConnection, table: str) -> str:
    columns = database.sql(
        f"SELECT column_name || ' ' || column_type FROM (DESCRIBE {table})"
    )
    return f"CREATE TABLE {table} ({', '.join(row[0] for row in columns.fetchall())})"


def load_oracle(
    database: duckdb.DuckDBPyConnection, oracle: psycopg.Connection, directory: Path
) -> None:
    for table in TABLES:
        path = directory / f"{table}.csv"
        database.table(table).write_csv(str(path))
        oracle.execute(define_table(database, table))
        with oracle.cursor().copy(
            f"COPY {table} FROM STDIN (FORMAT csv, HEADER)"
        ) as copy:
            copy.write(path.read_bytes())
    oracle.execute(
        "CREATE INDEX ON lineitem (l_partkey); CREATE INDEX ON partsupp (ps_partkey)"
    )
    oracle.execute("CREATE INDEX ON lineitem (l_orderkey); ANALYZE")


def write_tables(
    database: duckdb.DuckDBPyConnection, bundle: Path, placement: str
) -> None:
    nodes = [
        node["id"]
        for node in json.loads((bundle / "topology.json").read_text())["nodes"]
    ]
    statements = []
    for index, table in enumerate(TABLES):
        if table in PLACEMENTS[placement]:
            rows, key = PLACEMENTS[placement][table]
            database.execute(f"""CREATE OR REPLACE TABLE placed AS
                SELECT {table}.*, {key} % {len(nodes)} AS node FROM {rows} ORDER BY node, 1""")
            select = "SELECT * EXCLUDE node FROM placed WHERE node ="
            fragments = {
                node: f"{select} {position}" for position, node in enumerate(nodes)
            }
            statements.append(f"{define_table(database, table)};")
        else:
            home = nodes[(1 + index * len(nodes) // len(TABLES)) % len(nodes)]
            fragments = {home: f"FROM {table}"}
            statements.append(
                f"{define_table(database, table)} WITH (nodes = '{home}');"
            )
        for node, sql in fragments.items():
            (bundle / "data" / node).mkdir(parents=True, exist_ok=True)
            database.sql(sql).write_parquet(
                str(bundle / "data" / node / f"{table}.parquet")
            )
    (bundle / "schema.sql").write_text("\n".join(statements))


def write_bundle(
    database: duckdb.DuckDBPyConnection, bundle: Path, arguments: argparse.Namespace
) -> None:
    bundle.mkdir(parents=True, exist_ok=True)
    topology = bundle / "topology.json"
    generate = [arguments.binary, "generate", "topology", "--kind=mesh"]
    subprocess.run(
        [*generate, f"--nodes={arguments.nodes}", f"--output={topology}"], check=True
    )
    write_tables(database, bundle, arguments.placement)
    client = json.loads(topology.read_text())["nodes"][0]["id"]
    with (bundle / "queries.jsonl").open("w") as file:
        for number, sql in database.sql("FROM tpch_queries()").fetchall():
            query = {
                "id": f"q{number}",
                "class": "tpch",
                "node": client,
                "sql": " ".join(sql.split()),
                "ordered": False,
                "expected": database.sql(sql).fetchall(),
                "refusal_ok": False,
            }
            print(json.dumps(query, default=str), file=file)


@contextlib.contextmanager
def run_cluster(binary: str, bundle: Path, base_port: int) -> Iterator[str]:
    """Yields the DSN of the first node."""
    description = bundle / "cluster" / "cluster.json"
    command = [
        binary,
        "cluster",
        "up",
        f"--bundle={bundle}",
        f"--base-port={base_port}",
    ]
    with subprocess.Popen([*command, f"--data-dir={description.parent}"]) as cluster:
        try:
            while not description.exists():
                if cluster.poll() is not None:
                    sys.exit(f"the cluster exited with status {cluster.returncode}")
                time.sleep(0.2)
            yield json.loads(description.read_text())["nodes"][0]["dsn"]
        finally:
            cluster.terminate()


def check_query(
    cluster: psycopg.Connection, sql: str, expected: list[str]
) -> tuple[str, float]:
    """Returns the outcome and the seconds. Rows compare as text, so a decimal's scale counts."""
    start_time = time.monotonic()
    try:
        actual = [repr(row) for row in cluster.execute(sql)]
    except psycopg.Error as error:
        return f"{error.sqlstate}: {error}", time.monotonic() - start_time
    return "exact" if actual == expected else "WRONG", time.monotonic() - start_time


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--placement", choices=PLACEMENTS, required=True)
    parser.add_argument("--write-bundle", type=Path, metavar="DIRECTORY")
    parser.add_argument("--binary", default="target/release/cutwise")
    parser.add_argument("--nodes", type=int, default=64)
    parser.add_argument("--scale-factor", type=float, default=0.1)
    parser.add_argument("--base-port", type=int, default=13000)
    parser.add_argument(
        "--plan-directory", type=Path, help="receives each EXPLAIN ANALYZE text"
    )
    return parser.parse_args()


def main() -> None:
    arguments = parse_arguments()
    database = generate_database(arguments.scale_factor)
    if arguments.write_bundle:
        write_bundle(database, arguments.write_bundle, arguments)
        return
    outcomes: set[str] = set()
    with contextlib.ExitStack() as stack:
        bundle = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        write_bundle(database, bundle, arguments)
        oracle = stack.enter_context(
            psycopg.connect(os.environ["POSTGRES_DSN"], autocommit=True)
        )
        load_oracle(database, oracle, bundle)
        dsn = stack.enter_context(
            run_cluster(arguments.binary, bundle, arguments.base_port)
        )
        cluster = stack.enter_context(psycopg.connect(dsn, autocommit=True))
        for number, sql in database.sql("FROM tpch_queries()").fetchall():
            expected = [repr(row) for row in oracle.execute(sql)]
            runs = [check_query(cluster, sql, expected) for _ in range(2)]
            outcomes.update(outcome for outcome, _ in runs)
            print(
                f"Q{number}",
                *(f"{outcome} {seconds:.2f} s" for outcome, seconds in runs),
                flush=True,
            )
            if arguments.plan_directory and runs[-1][0] in ("exact", "WRONG"):
                lines = [
                    row[0] + "\n" for row in cluster.execute(f"EXPLAIN ANALYZE {sql}")
                ]
                (arguments.plan_directory / f"q{number}.txt").write_text("".join(lines))
    sys.exit(0 if outcomes == {"exact"} else 1)


if __name__ == "__main__":
    main()
