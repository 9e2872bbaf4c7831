"""A PostgreSQL server on each node, with postgres_fdw. It runs only the reference mix."""

import contextlib
import shutil
import subprocess
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any

import psycopg

from peers.network import retry_until_started
from peers.tables import LARGE_PINNED_TABLES, TABLES, export_fragment, find_sort_column
from peers.workload import Deployment, Rows, Statement, System

SQL_PORT = 17000
POSTGRES_USER = "nobody"


def open_connection(
    deployment: Deployment, client_node: str, server_node: str
) -> psycopg.Connection[Any]:
    address = deployment.network.addresses[server_node]
    dsn = f"host={address} port={SQL_PORT} user={POSTGRES_USER} dbname=postgres"
    with deployment.network.enter_node(client_node):
        return retry_until_started(
            partial(psycopg.connect, dsn, autocommit=True), psycopg.OperationalError
        )


def load_tables(
    deployment: Deployment, node: str, connection: psycopg.Connection[Any]
) -> None:
    workload = deployment.workload
    servers = (
        deployment.network.addresses if node in workload.list_coordinators() else {}
    )
    connection.execute("CREATE EXTENSION postgres_fdw")
    for home, address in servers.items():
        connection.execute(
            f"CREATE SERVER {home} FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '{address}',"
            f" port '{SQL_PORT}', dbname 'postgres', async_capable 'true', parallel_commit 'true',"
            f" fetch_size '1000000'); CREATE USER MAPPING FOR PUBLIC SERVER {home}"
        )
    for table, types in TABLES.items():
        columns = ", ".join(
            f"{name} {kind.rstrip('?')}" for name, kind in types.items()
        )
        connection.execute(f"CREATE UNLOGGED TABLE {table} ({columns})")
        with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
            copy.write(export_fragment(workload.bundle, node, table))
        for name, kind in types.items():
            if name == find_sort_column(table) or kind == "bigint":
                connection.execute(f"CREATE INDEX ON {table} ({name})")
        for home in workload.homes.get(table, []) if servers else []:
            connection.execute(
                f"CREATE FOREIGN TABLE {home}_{table} ({columns})"
                f" SERVER {home} OPTIONS (table_name '{table}')"
            )
    connection.execute("VACUUM ANALYZE")


def open_session(
    deployment: Deployment, client_node: str, server_node: str
) -> psycopg.Connection[Any]:
    """Also opens the session's connections to all servers."""
    connection = open_connection(deployment, client_node, server_node)
    branches = (
        f"SELECT count(*) FROM {node}_readings" for node in deployment.network.nodes
    )
    connection.execute(" UNION ALL ".join(branches))
    connection.execute(f"SET statement_timeout = '{deployment.timeout_seconds}s'")
    return connection


@contextlib.contextmanager
def run_postgres(deployment: Deployment) -> Iterator[System]:
    network, directory = deployment.network, deployment.network.directory
    workload, coordinators = (
        deployment.workload,
        deployment.workload.list_coordinators(),
    )
    shutil.chown(directory, POSTGRES_USER)
    run_command = partial(
        subprocess.check_output, text=True, user=POSTGRES_USER, cwd=directory
    )
    run_command(
        [
            deployment.program.with_name("initdb"),
            "--no-sync",
            "--no-locale",
            "--encoding=UTF8",
            "--auth=trust",
            "--wal-segsize=1",
            "--set=min_wal_size=2MB",
            "--set=max_wal_size=2MB",
            "template",
        ]
    )
    # The template databases are two thirds of an empty data directory, which every node copies.
    run_command(
        [
            deployment.program,
            "--single",
            "-D",
            "template",
            "--log_checkpoints=off",
            "postgres",
        ],
        input="UPDATE pg_database SET datistemplate = false\nDROP DATABASE template0\nDROP DATABASE template1\n",
    )
    (directory / "template" / "pg_hba.conf").write_text("host all all all trust\n")
    settings = [
        "--listen_addresses=0.0.0.0",
        f"--port={SQL_PORT}",
        "--unix_socket_directories=",
    ]
    settings += ["--max_connections=20", "--work_mem=64MB", "--fsync=off", "--jit=off"]
    # A backend may use a third of its file descriptors for connections to other servers.
    settings.append(f"--max_files_per_process={1000 + 3 * len(network.nodes)}")
    commands: dict[str, list[str | Path]] = {}
    for node in network.nodes:
        run_command(["cp", "--archive", "template", node])
        buffer_size = "256MB" if node in coordinators else "8MB"
        commands[node] = [
            deployment.program,
            "-D",
            node,
            f"--shared_buffers={buffer_size}",
            *settings,
        ]

    def load_node(node: str) -> None:
        with open_connection(deployment, node, node) as connection:
            load_tables(deployment, node, connection)

    with network.run_servers(commands, POSTGRES_USER), ThreadPoolExecutor() as threads:
        list(threads.map(load_node, network.nodes))
        client_node = workload.queries[0]["node"]
        servers = {None: client_node} | {
            table: workload.homes[table][0] for table in LARGE_PINNED_TABLES
        }
        sessions = threads.map(
            partial(open_session, deployment, client_node), servers.values()
        )
        connections = dict(zip(servers, sessions, strict=True))

        def run_statement(statement: Statement) -> Rows:
            return connections[statement.home_table].execute(statement.sql)

        try:
            version = run_command([deployment.program, "--version"]).split()[2]
            yield System(f"PostgreSQL {version}", lambda _: run_statement)
        finally:
            for connection in connections.values():
                connection.close()
