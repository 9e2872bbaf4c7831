"""Starts and loads cutwise, ClickHouse and PostgreSQL, with one server on each node."""

import contextlib
import http.client
import json
import re
import shutil
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import psycopg
from network import LinkBytes, Network
from rewrites import Client, Dialect, Gather, Rows, Statement
from tables import LARGE_PINNED_TABLES, TABLES, export_fragment, find_sort_column

# At the distances that `cutwise node` uses by default.
MESH_PORT, SQL_PORT, HTTP_PORT = 16000, 17000, 18000
POSTGRES_USER = "nobody"
CLICKHOUSE_TYPES = {
    "bigint": "Int64",
    "integer": "Int32",
    "smallint": "Int16",
    "float8": "Float64",
    "text": "String",
    "date": "Date",
    "timestamp": "DateTime",
}
CLICKHOUSE_CONFIG = """<yandex>
  <logger><level>warning</level><console>1</console></logger>
  <listen_host>0.0.0.0</listen_host>
  <tcp_port>{sql_port}</tcp_port>
  <http_port>{http_port}</http_port>
  <path>{data_directory}/</path>
  <timezone>UTC</timezone>
  <mark_cache_size>5368709120</mark_cache_size>
  <remote_servers>{clusters}</remote_servers>
  <profiles><default>
    <max_threads>1</max_threads>
    <background_pool_size>1</background_pool_size>
    <background_schedule_pool_size>1</background_schedule_pool_size>
    <network_compression_method>zstd</network_compression_method>
    <connect_timeout_with_failover_ms>30000</connect_timeout_with_failover_ms>
  </default></profiles>
  <users><default>
    <password/><networks><ip>::/0</ip></networks><profile>default</profile><quota>default</quota>
  </default></users>
  <quotas><default/></quotas>
</yandex>
"""


class Deployment(NamedTuple):
    network: Network
    bundle: Path
    # The nodes that have rows, for each table that is not replicated.
    homes: dict[str, list[str]]
    client_nodes: list[str]
    # The server's executable, and an empty directory for its files.
    program: Path
    directory: Path

    def map_servers(self, client_node: str) -> dict[str | None, str]:
        """Return the node that receives a statement, for each `Statement.home_table`."""
        return {
            None: client_node,
            **{table: self.homes[table][0] for table in LARGE_PINNED_TABLES},
        }

    def is_coordinator(self, node: str) -> bool:
        return any(
            node in self.map_servers(client_node).values()
            for client_node in self.client_nodes
        )

    def run_for_each_node(self, action: Callable[[str], object]) -> None:
        with ThreadPoolExecutor() as executor:
            list(executor.map(action, self.network.nodes))

    def connect_sql(
        self, client_node: str, server_node: str, options: str
    ) -> psycopg.Connection[Any]:
        connect = partial(
            psycopg.connect,
            f"host={self.network.addresses[server_node]} port={SQL_PORT} {options}",
            autocommit=True,
        )
        return self.network.retry_on_node(
            client_node, connect, psycopg.OperationalError
        )

    def request_http(
        self, node: str, path: str, body: bytes | None = None, host: str = "127.0.0.1"
    ) -> str:
        with contextlib.closing(
            http.client.HTTPConnection(host, HTTP_PORT)
        ) as connection:
            self.network.retry_on_node(node, connection.connect, ConnectionError)
            connection.request("GET" if body is None else "POST", path, body)
            response = connection.getresponse()
            text = response.read().decode()
        if response.status != http.HTTPStatus.OK:
            raise RuntimeError(f"{node} received status {response.status}: {text}")
        return text


class System(NamedTuple):
    version: str
    # Takes the client's node. Each shape's first query through the client is a first run.
    open_client: Callable[[str], contextlib.AbstractContextManager[Client]]
    # None if the system runs the bundle's SQL unchanged.
    dialect: Dialect | None = None
    read_charged_bytes: Callable[[], LinkBytes] = dict


@contextlib.contextmanager
def run_cutwise(
    deployment: Deployment, idle_seconds: float, emulates_latency: bool
) -> Iterator[System]:
    """Each client gets a new cluster, which has had `idle_seconds` for its background work."""
    network, program, directory = (
        deployment.network,
        deployment.program,
        deployment.directory,
    )
    topology = json.loads((deployment.bundle / "topology.json").read_text())
    for entry in topology["nodes"]:
        entry["address"] = f"{network.addresses[entry['id']]}:{MESH_PORT}"
    if not emulates_latency:
        for link in topology["links"]:
            link["latency_ms"] = 0
    topology_path = directory / "topology.json"
    topology_path.write_text(json.dumps(topology))
    for name in ["schema.sql", "data"]:
        (directory / name).symlink_to(deployment.bundle / name)
    run_command = partial(subprocess.check_output, text=True)
    run_command([program, "credentials", "--topology", topology_path])
    password = (directory / "credentials" / "operator.password").read_text().strip()
    login = f"user=operator password={password} dbname=cutwise"
    node_command: list[str | Path] = [program, "node", "--topology", topology_path]
    if emulates_latency:
        node_command.append("--emulate-latency")

    def list_options(node: str) -> list[str | Path]:
        return ["--id", node, "--data-dir", directory / "nodes" / node]

    @contextlib.contextmanager
    def open_client(client_node: str) -> Iterator[Client]:
        deployment.run_for_each_node(
            lambda node: run_command(
                [program, "seed", "--bundle", directory, *list_options(node)]
            )
        )
        commands = {node: node_command + list_options(node) for node in network.nodes}
        with network.run_servers(commands, directory):
            for node in network.nodes:
                network.retry_on_node(
                    node,
                    partial(deployment.request_http, node, "/health/ready"),
                    RuntimeError,
                )
            time.sleep(idle_seconds)
            with deployment.connect_sql(client_node, client_node, login) as connection:
                yield lambda statement: connection.execute(statement.sql).fetchall()
        shutil.rmtree(directory / "nodes")

    def read_charged_bytes() -> LinkBytes:
        pattern = r'cutwise_link_sent_bytes_total\{peer="([^"]+)"\} (\d+)'
        return {
            (node, peer): int(count)
            for node in network.nodes
            for peer, count in re.findall(
                pattern, deployment.request_http(node, "/metrics")
            )
        }

    version = run_command([program, "--version"]).strip()
    yield System(version, open_client, read_charged_bytes=read_charged_bytes)


def find_clickhouse_cluster(table: str) -> str:
    """All fragmented tables share one cluster, and so its connections."""
    return table if table in LARGE_PINNED_TABLES else "grid"


def format_clickhouse_clusters(deployment: Deployment) -> str:
    clusters = {
        find_clickhouse_cluster(table): "".join(
            f"<shard><replica><host>{deployment.network.addresses[home]}</host><port>{SQL_PORT}</port></replica></shard>"
            for home in homes
        )
        for table, homes in deployment.homes.items()
    }
    return "".join(f"<{name}>{shards}</{name}>" for name, shards in clusters.items())


def load_clickhouse_table(deployment: Deployment, node: str, table: str) -> None:
    def format_type(type_name: str) -> str:
        plain_type = CLICKHOUSE_TYPES[type_name.rstrip("?")]
        return f"Nullable({plain_type})" if type_name.endswith("?") else plain_type

    columns = ", ".join(
        f"{name} {format_type(kind)}" for name, kind in TABLES[table].items()
    )
    statements = [
        f"CREATE TABLE {table} ({columns}) ENGINE = MergeTree ORDER BY {find_sort_column(table)}"
    ]
    if table in deployment.homes and deployment.is_coordinator(node):
        statements.append(
            f"CREATE TABLE all_{table} AS {table} ENGINE = Distributed({find_clickhouse_cluster(table)}, default, {table})"
        )
    for statement in statements:
        deployment.request_http(node, "/", statement.encode())
    if rows := export_fragment(deployment.bundle, node, table):
        deployment.request_http(
            node, "/", f"INSERT INTO {table} FORMAT TSV\n".encode() + rows
        )


@contextlib.contextmanager
def run_clickhouse(deployment: Deployment) -> Iterator[System]:
    network, directory = deployment.network, deployment.directory
    clusters = format_clickhouse_clusters(deployment)
    commands: dict[str, list[str | Path]] = {}
    for node in network.nodes:
        config_path = directory / f"{node}.xml"
        config_path.write_text(
            CLICKHOUSE_CONFIG.format(
                sql_port=SQL_PORT,
                http_port=HTTP_PORT,
                data_directory=directory / node,
                clusters=clusters if deployment.is_coordinator(node) else "",
            )
        )
        commands[node] = [deployment.program, f"--config-file={config_path}"]

    def run_statement(client_node: str, statement: Statement) -> Rows:
        host = network.addresses[
            deployment.map_servers(client_node)[statement.home_table]
        ]
        body = f"{statement.sql} FORMAT JSONCompact".encode()
        return list(
            json.loads(deployment.request_http(client_node, "/", body, host))["data"]
        )

    with network.run_servers(commands, directory):
        for table in TABLES:
            deployment.run_for_each_node(
                partial(load_clickhouse_table, deployment, table=table)
            )
        version = run_statement(network.nodes[0], Statement("SELECT version()"))[0][0]
        yield System(
            f"ClickHouse {version}",
            lambda client_node: contextlib.nullcontext(
                partial(run_statement, client_node)
            ),
            Dialect(
                lambda gather: gather.format_select(f"all_{gather.table}"),
                "ALL INNER JOIN",
            ),
        )


def load_postgres_node(
    deployment: Deployment, node: str, connection: psycopg.Connection[Any]
) -> None:
    servers = deployment.network.addresses if deployment.is_coordinator(node) else {}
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
            copy.write(export_fragment(deployment.bundle, node, table))
        for name, kind in types.items():
            if name == find_sort_column(table) or kind == "bigint":
                connection.execute(f"CREATE INDEX ON {table} ({name})")
        for home in deployment.homes.get(table, []) if servers else []:
            connection.execute(
                f"CREATE FOREIGN TABLE {home}_{table} ({columns})"
                f" SERVER {home} OPTIONS (table_name '{table}')"
            )
    connection.execute("VACUUM ANALYZE")


def format_postgres_gather(homes: dict[str, list[str]], gather: Gather) -> str:
    """postgres_fdw pushes down no partial aggregate, so each node gets a complete query."""
    branches = [
        f"({gather.format_select(f'{node}_{gather.table}')})"
        for node in homes[gather.table]
    ]
    merges = tuple((name, f"sum({name})") for name, _ in gather.aggregates)
    merge = gather._replace(condition="true", aggregates=merges)
    return merge.format_select(f"({' UNION ALL '.join(branches)} OFFSET 0) AS u")


@contextlib.contextmanager
def run_postgres(deployment: Deployment) -> Iterator[System]:
    network, directory = deployment.network, deployment.directory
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
        buffer_size = "256MB" if deployment.is_coordinator(node) else "8MB"
        commands[node] = [
            deployment.program,
            "-D",
            node,
            f"--shared_buffers={buffer_size}",
            *settings,
        ]

    login = f"user={POSTGRES_USER} dbname=postgres"

    def load_node(node: str) -> None:
        with deployment.connect_sql(node, node, login) as connection:
            load_postgres_node(deployment, node, connection)

    @contextlib.contextmanager
    def open_client(client_node: str) -> Iterator[Client]:
        with contextlib.ExitStack() as cleanup:
            connections = {
                table: cleanup.enter_context(
                    deployment.connect_sql(client_node, node, login)
                )
                for table, node in deployment.map_servers(client_node).items()
            }
            yield (
                lambda statement: (
                    connections[statement.home_table].execute(statement.sql).fetchall()
                )
            )

    with network.run_servers(commands, directory, POSTGRES_USER):
        deployment.run_for_each_node(load_node)
        yield System(
            f"PostgreSQL {run_command([deployment.program, '--version']).split()[2]}",
            open_client,
            Dialect(partial(format_postgres_gather, deployment.homes), "JOIN"),
        )
