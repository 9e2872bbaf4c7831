"""A ClickHouse server on each node, with Distributed tables. It runs only the reference mix."""

import contextlib
import http.client
import json
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path

from peers.network import retry_until_started
from peers.tables import LARGE_PINNED_TABLES, TABLES, export_fragment, find_sort_column
from peers.workload import Client, Deployment, Rows, Statement, StatementError, System

SQL_PORT, HTTP_PORT = 17000, 18000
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
  <keep_alive_timeout>600</keep_alive_timeout>
  <path>{data_directory}/</path>
  <timezone>UTC</timezone>
  <mark_cache_size>5368709120</mark_cache_size>
  <remote_servers>{clusters}</remote_servers>
  <profiles><default>
    <!-- With fewer threads, the coordinator reads plain rows from one shard at a time. -->
    <max_threads>{node_count}</max_threads>
    <max_execution_time>{timeout_seconds}</max_execution_time>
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


def find_cluster(table: str) -> str:
    """All fragmented tables share one cluster, and so its connections."""
    return table if table in LARGE_PINNED_TABLES else "grid"


def format_clusters(deployment: Deployment) -> str:
    clusters = {
        find_cluster(table): "".join(
            f"<shard><replica><host>{deployment.network.addresses[home]}</host><port>{SQL_PORT}</port></replica></shard>"
            for home in homes
        )
        for table, homes in deployment.workload.homes.items()
    }
    return "".join(f"<{name}>{shards}</{name}>" for name, shards in clusters.items())


def open_connection(
    deployment: Deployment, client_node: str, server_node: str
) -> http.client.HTTPConnection:
    connection = http.client.HTTPConnection(
        deployment.network.addresses[server_node], HTTP_PORT
    )
    with deployment.network.enter_node(client_node):
        retry_until_started(connection.connect, ConnectionError)
    return connection


def post_request(connection: http.client.HTTPConnection, body: bytes) -> str:
    connection.request("POST", "/", body)
    response = connection.getresponse()
    text = response.read().decode()
    if response.status != http.HTTPStatus.OK:
        raise StatementError(f"status {response.status}: {text}")
    return text


def load_node(deployment: Deployment, node: str) -> str:
    """Returns the server's version."""

    def format_type(type_name: str) -> str:
        plain_type = CLICKHOUSE_TYPES[type_name.rstrip("?")]
        return f"Nullable({plain_type})" if type_name.endswith("?") else plain_type

    workload = deployment.workload
    with contextlib.closing(open_connection(deployment, node, node)) as connection:
        for table, types in TABLES.items():
            columns = ", ".join(
                f"{name} {format_type(kind)}" for name, kind in types.items()
            )
            statements = [
                f"CREATE TABLE {table} ({columns}) ENGINE = MergeTree ORDER BY {find_sort_column(table)}"
            ]
            if table in workload.homes and node in workload.list_coordinators():
                statements.append(
                    f"CREATE TABLE all_{table} AS {table} ENGINE = Distributed({find_cluster(table)}, default, {table})"
                )
            for statement in statements:
                post_request(connection, statement.encode())
            if rows := export_fragment(workload.bundle, node, table):
                post_request(
                    connection, f"INSERT INTO {table} FORMAT TSV\n".encode() + rows
                )
        return post_request(connection, b"SELECT version()").strip()


def open_client(deployment: Deployment, client_node: str) -> Client:
    homes = deployment.workload.homes
    servers = {None: client_node} | {
        table: homes[table][0] for table in LARGE_PINNED_TABLES
    }
    connections = {
        table: open_connection(deployment, client_node, node)
        for table, node in servers.items()
    }

    def run_statement(statement: Statement) -> Rows:
        body = f"{statement.sql} FORMAT JSONCompact".encode()
        # http.client opens a closed connection again.
        with deployment.network.enter_node(client_node):
            text = post_request(connections[statement.home_table], body)
        return list(json.loads(text)["data"])

    return run_statement


@contextlib.contextmanager
def run_clickhouse(deployment: Deployment) -> Iterator[System]:
    network, directory = deployment.network, deployment.network.directory
    clusters, coordinators = (
        format_clusters(deployment),
        deployment.workload.list_coordinators(),
    )
    commands: dict[str, list[str | Path]] = {}
    for node in network.nodes:
        config_path = directory / f"{node}.xml"
        config_path.write_text(
            CLICKHOUSE_CONFIG.format(
                node_count=len(network.nodes),
                sql_port=SQL_PORT,
                http_port=HTTP_PORT,
                data_directory=directory / node,
                clusters=clusters if node in coordinators else "",
                timeout_seconds=deployment.timeout_seconds,
            )
        )
        commands[node] = [deployment.program, f"--config-file={config_path}"]
    with network.run_servers(commands), ThreadPoolExecutor() as threads:
        [version] = set(threads.map(partial(load_node, deployment), network.nodes))
        client = open_client(deployment, deployment.workload.queries[0]["node"])
        # That opens the connections between the servers.
        for home_table in [None, *LARGE_PINNED_TABLES]:
            for table in ["readings", *LARGE_PINNED_TABLES]:
                client(Statement(f"SELECT count(*) FROM all_{table}", home_table))
        yield System(f"ClickHouse {version}", partial(open_client, deployment))
