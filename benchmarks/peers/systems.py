"""Starts and loads cutwise, ClickHouse and PostgreSQL, with one server on each node."""

import contextlib
import http.client
import json
import re
import shutil
import subprocess
from collections.abc import Callable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Any, NamedTuple

import psycopg
from network import LinkBytes, Network
from rewrites import REPLICATED_TABLES, TABLES, Dialect, Gather, export_fragment

POSTGRES_USER = "nobody"
CLICKHOUSE_TYPES = {
    "bigint": "Int64",
    "integer": "Int32",
    "smallint": "Int16",
    "float8": "Float64",
    "text": "String",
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
  <remote_servers><grid>{shards}</grid></remote_servers>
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

Rows = Sequence[Sequence[Any]]


class Deployment(NamedTuple):
    network: Network
    bundle: Path
    # The nodes that receive queries.
    coordinators: list[str]
    # The server's executable, and an empty directory for its files.
    program: Path
    directory: Path
    mesh_port: int
    sql_port: int
    http_port: int

    def export_rows(self, node: str, table: str) -> bytes:
        return export_fragment(self.bundle, node, table, self.directory / "rows.tsv")

    def connect_sql(self, node: str, options: str) -> psycopg.Connection[Any]:
        connect = partial(
            psycopg.connect,
            f"host=127.0.0.1 port={self.sql_port} {options}",
            autocommit=True,
        )
        return self.network.retry_on_node(node, connect, psycopg.OperationalError)

    def request_http(self, node: str, path: str, body: bytes | None = None) -> str:
        with contextlib.closing(
            http.client.HTTPConnection("127.0.0.1", self.http_port)
        ) as connection:
            self.network.retry_on_node(node, connection.connect, ConnectionError)
            connection.request("GET" if body is None else "POST", path, body)
            response = connection.getresponse()
            text = response.read().decode()
        if response.status != http.HTTPStatus.OK:
            raise RuntimeError(f"{node} answered with status {response.status}: {text}")
        return text


class System(NamedTuple):
    version: str
    # Takes a coordinator and the SQL text.
    run_query: Callable[[str, str], Rows]
    # None if the system runs the bundle's SQL unchanged.
    dialect: Dialect | None = None
    read_charged_bytes: Callable[[], LinkBytes] = dict


@contextlib.contextmanager
def run_cutwise(deployment: Deployment) -> Iterator[System]:
    network, program, directory = (
        deployment.network,
        deployment.program,
        deployment.directory,
    )
    topology = json.loads((deployment.bundle / "topology.json").read_text())
    for entry in topology["nodes"]:
        entry["address"] = f"{network.addresses[entry['id']]}:{deployment.mesh_port}"
    for link in topology["links"]:
        link["latency_ms"] = 0
    topology_path = directory / "topology.json"
    topology_path.write_text(json.dumps(topology))
    for name in ["schema.sql", "data"]:
        (directory / name).symlink_to(deployment.bundle / name)
    run_command = partial(subprocess.check_output, text=True)
    run_command([program, "credentials", "--topology", topology_path])
    commands: dict[str, list[str | Path]] = {}
    for node in network.nodes:
        options = ["--id", node, "--data-dir", str(directory / node)]
        run_command([program, "seed", "--bundle", directory, *options])
        commands[node] = [program, "node", "--topology", topology_path, *options]

    def read_charged_bytes() -> LinkBytes:
        pattern = r'cutwise_link_sent_bytes_total\{peer="([^"]+)"\} (\d+)'
        return {
            (node, peer): int(count)
            for node in network.nodes
            for peer, count in re.findall(
                pattern, deployment.request_http(node, "/metrics")
            )
        }

    password = (directory / "credentials" / "operator.password").read_text().strip()
    login = f"user=operator password={password} dbname=cutwise"
    with network.run_servers(commands, directory), contextlib.ExitStack() as cleanup:
        connections = {
            node: cleanup.enter_context(deployment.connect_sql(node, login))
            for node in network.nodes
        }
        yield System(
            run_command([program, "--version"]).strip(),
            lambda node, sql: connections[node].execute(sql).fetchall(),
            read_charged_bytes=read_charged_bytes,
        )


def find_sort_column(table: str) -> str:
    """Return the time column of `table`, or else its first column."""
    return min(TABLES[table], key=lambda name: TABLES[table][name] != "timestamp")


def load_clickhouse_table(deployment: Deployment, node: str, table: str) -> None:
    def format_type(type_name: str) -> str:
        plain_type = CLICKHOUSE_TYPES[type_name.rstrip("?")]
        return f"Nullable({plain_type})" if type_name.endswith("?") else plain_type

    columns = ", ".join(
        f"{name} {format_type(kind)}" for name, kind in TABLES[table].items()
    )
    for statement in [
        f"CREATE TABLE {table} ({columns}) ENGINE = MergeTree ORDER BY {find_sort_column(table)}",
        f"CREATE TABLE all_{table} AS {table} ENGINE = Distributed(grid, default, {table})",
    ]:
        deployment.request_http(node, "/", statement.encode())
    if rows := deployment.export_rows(node, table):
        deployment.request_http(
            node, "/", f"INSERT INTO {table} FORMAT TSV\n".encode() + rows
        )


@contextlib.contextmanager
def run_clickhouse(deployment: Deployment) -> Iterator[System]:
    network, directory = deployment.network, deployment.directory
    shards = "".join(
        f"<shard><replica><host>{address}</host><port>{deployment.sql_port}</port></replica></shard>"
        for address in network.addresses.values()
    )
    commands: dict[str, list[str | Path]] = {}
    for node in network.nodes:
        config_path = directory / f"{node}.xml"
        config_path.write_text(
            CLICKHOUSE_CONFIG.format(
                sql_port=deployment.sql_port,
                http_port=deployment.http_port,
                data_directory=directory / node,
                shards=shards,
            )
        )
        commands[node] = [deployment.program, f"--config-file={config_path}"]

    def run_query(node: str, sql: str) -> Rows:
        response = deployment.request_http(
            node, "/", f"{sql} FORMAT JSONCompact".encode()
        )
        return list(json.loads(response)["data"])

    with network.run_servers(commands, directory):
        for node in network.nodes:
            for table in TABLES:
                load_clickhouse_table(deployment, node, table)
        dialect = Dialect(
            lambda gather: gather.format_select(f"all_{gather.table}"), "ALL INNER JOIN"
        )
        version = run_query(network.nodes[0], "SELECT version()")[0][0]
        yield System(f"ClickHouse {version}", run_query, dialect)


def load_postgres_node(
    deployment: Deployment, node: str, connection: psycopg.Connection[Any]
) -> None:
    homes = deployment.network.addresses if node in deployment.coordinators else {}
    connection.execute("CREATE EXTENSION postgres_fdw")
    for home, address in homes.items():
        connection.execute(
            f"CREATE SERVER {home} FOREIGN DATA WRAPPER postgres_fdw OPTIONS (host '{address}',"
            f" port '{deployment.sql_port}', dbname 'postgres', async_capable 'true', parallel_commit 'true',"
            f" fetch_size '1000000'); CREATE USER MAPPING FOR PUBLIC SERVER {home}"
        )
    for table, types in TABLES.items():
        columns = ", ".join(
            f"{name} {kind.rstrip('?')}" for name, kind in types.items()
        )
        connection.execute(f"CREATE UNLOGGED TABLE {table} ({columns})")
        with connection.cursor().copy(f"COPY {table} FROM STDIN") as copy:
            copy.write(deployment.export_rows(node, table))
        connection.execute(f"CREATE INDEX ON {table} ({find_sort_column(table)})")
        for home in [] if table in REPLICATED_TABLES else homes:
            connection.execute(
                f"CREATE FOREIGN TABLE {home}_{table} ({columns})"
                f" SERVER {home} OPTIONS (table_name '{table}')"
            )
    connection.execute("VACUUM ANALYZE")


def format_postgres_gather(nodes: list[str], gather: Gather) -> str:
    """postgres_fdw pushes down no partial aggregate, so each node gets a complete query."""
    branches = [f"({gather.format_select(f'{node}_{gather.table}')})" for node in nodes]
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
            "template",
        ]
    )
    (directory / "template" / "pg_hba.conf").write_text("host all all all trust\n")
    settings = [
        "--listen_addresses=0.0.0.0",
        f"--port={deployment.sql_port}",
        "--unix_socket_directories=",
    ]
    settings += ["--shared_buffers=32MB", "--work_mem=64MB", "--fsync=off", "--jit=off"]
    commands: dict[str, list[str | Path]] = {}
    for node in network.nodes:
        run_command(["cp", "--archive", "template", node])
        commands[node] = [deployment.program, "-D", node, *settings]

    login = f"user={POSTGRES_USER} dbname=postgres"
    with (
        network.run_servers(commands, directory, POSTGRES_USER),
        contextlib.ExitStack() as cleanup,
    ):
        connections = {
            node: cleanup.enter_context(deployment.connect_sql(node, login))
            for node in network.nodes
        }
        for node, connection in connections.items():
            load_postgres_node(deployment, node, connection)
        yield System(
            f"PostgreSQL {run_command([deployment.program, '--version']).split()[2]}",
            lambda node, sql: connections[node].execute(sql).fetchall(),
            Dialect(partial(format_postgres_gather, network.nodes), "JOIN"),
        )
