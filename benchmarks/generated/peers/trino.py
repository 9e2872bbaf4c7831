"""Trino, with a worker on each node and Hive tables of Parquet files.

Trino has no connector for tables that its workers store. All workers therefore read one directory,
as if it were shared storage that uses no link. The client is on the coordinator's node.
"""

import contextlib
import http.client
import json
import multiprocessing
import os
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from datetime import datetime, timedelta
from decimal import Decimal
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
from mesh import Integers

from peers.network import retry_until_started
from peers.workload import (
    Client,
    Deployment,
    Rows,
    Statement,
    StatementError,
    System,
    Workload,
)

PORT = 18000
COORDINATOR_HEAP_MIB = 6144
# All workers together, and the most for one.
TOTAL_HEAP_MIB, MAX_WORKER_HEAP_MIB = 72 * 1024, 3072
PREPARATION_TIMEOUT_SECONDS = 600
TYPES = {
    pa.bool_(): "boolean",
    pa.int16(): "smallint",
    pa.int32(): "integer",
    pa.int64(): "bigint",
    pa.float64(): "double",
    pa.string(): "varchar",
    pa.date32(): "date",
    pa.timestamp("us"): "timestamp",
}
JVM_OPTIONS = [
    "-XX:+UseG1GC",
    "-XX:ActiveProcessorCount=2",
    "-XX:ReservedCodeCacheSize=256M",
    "-XX:PerMethodRecompilationCutoff=10000",
    "-XX:PerBytecodeRecompilationCutoff=10000",
    "-XX:+ExitOnOutOfMemoryError",
    "-Djdk.attach.allowAttachSelf=true",
    "-Dfile.encoding=UTF-8",
    "-Duser.timezone=UTC",
]
PROPERTIES = {
    "node.environment": "grid",
    "http-server.http.port": PORT,
    "http-server.log.enabled": "false",
    "exchange.compression-enabled": "true",
    "task.concurrency": 1,
    "task.max-worker-threads": 2,
    "query.max-memory": "1TB",
    # Each task costs tens of kilobytes on the coordinator's links. These make tasks and their reports fewer.
    "query.min-hash-partition-count": 1,
    "query.max-hash-partition-count": 1,
    "task.info-update-interval": "10s",
    "optimizer.push-partial-aggregation-through-join": "true",
    "optimizer.optimize-hash-generation": "false",
}
CATALOG_PROPERTIES = {
    "connector.name": "hive",
    "hive.metastore": "file",
    "hive.security": "allow-all",
    "hive.non-managed-table-writes-enabled": "true",
    "hive.metastore-cache-ttl": "1d",
    "hive.file-status-cache-tables": "*",
    "hive.file-status-cache-expire-time": "1d",
    # One split for each file.
    "hive.max-initial-splits": 0,
    "hive.max-split-size": "2GB",
}


def compute_buckets(keys: pa.Array | pa.ChunkedArray, bucket_count: int) -> Integers:
    """Applies version 1 of Hive's bucket function to bigint or ASCII keys."""
    if pa.types.is_string(keys.type):
        texts = np.array(keys.to_pylist(), "S")
        hashes = np.zeros(len(texts), np.int64)
        for characters in texts.view(np.uint8).reshape(len(texts), -1).T:
            hashes = np.where(characters, (31 * hashes + characters) % 2**32, hashes)
    else:
        values = keys.to_numpy()
        hashes = values ^ values >> 32
    return np.asarray(hashes % 2**31 % bucket_count)


def format_type(data_type: pa.DataType) -> str:
    if pa.types.is_decimal(data_type):
        return f"decimal({data_type.precision}, {data_type.scale})"
    return "varchar" if pa.types.is_dictionary(data_type) else TYPES[data_type]


def write_files(workload: Workload, directory: Path, index: int) -> dict[str, str]:
    """Writes part `index` of each table. Returns the statement that creates each table."""
    statements = {}
    for table in workload.list_file_tables(index):
        (directory / table.name).mkdir(parents=True, exist_ok=True)
        parts = iter(table.generate_parts())
        first_part = next(parts)
        with pq.ParquetWriter(
            directory / table.name / f"{index:06}_0",
            first_part.schema,
            compression="snappy",
            store_decimal_as_integer=True,
        ) as writer:
            writer.write_table(first_part)
            for part in parts:
                writer.write_table(part)
        columns = [
            f"{field.name} {format_type(field.type)}" for field in first_part.schema
        ]
        options = f"format = 'PARQUET', external_location = '{(directory / table.name).as_uri()}'"
        if workload.has_buckets and table.key_column:
            options += (
                f", bucketed_by = ARRAY['{table.key_column}'], bucketing_version = 1,"
                f" bucket_count = {len(workload.homes['readings'])}"
            )
        statements[table.name] = (
            f"CREATE TABLE {table.name} ({', '.join(columns)}) WITH ({options})"
        )
    return statements


def write_properties(path: Path, properties: dict[str, Any]) -> None:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text("".join(f"{name}={value}\n" for name, value in properties.items()))


def configure_servers(
    deployment: Deployment, coordinator: str
) -> dict[str, list[str | Path]]:
    network, directory = deployment.network, deployment.network.directory
    (directory / "plugin").mkdir()
    (directory / "plugin/hive").symlink_to(deployment.program / "plugin/hive")
    metastore = {"hive.metastore.catalog.dir": (directory / "metastore").as_uri()}
    write_properties(
        directory / "etc/catalog/hive.properties", CATALOG_PROPERTIES | metastore
    )
    commands: dict[str, list[str | Path]] = {}
    for node in network.nodes:
        heap_mib = min(MAX_WORKER_HEAP_MIB, TOTAL_HEAP_MIB // len(network.nodes))
        if node == coordinator:
            heap_mib = COORDINATOR_HEAP_MIB
        properties = {
            "coordinator": str(node == coordinator).lower(),
            "node.id": node,
            "node.internal-address": network.addresses[node],
            "discovery.uri": f"http://{network.addresses[coordinator]}:{PORT}",
            "query.max-memory-per-node": f"{heap_mib * 7 // 10}MB",
            "memory.heap-headroom-per-node": f"{heap_mib // 4}MB",
        }
        if node == coordinator:
            properties["failure-detector.heartbeat-interval"] = "10s"
        write_properties(directory / f"etc/{node}.properties", PROPERTIES | properties)
        commands[node] = [
            "java",
            f"-Xmx{heap_mib}M",
            *JVM_OPTIONS,
            # The coordinator may use every core.
            *[f"-XX:ActiveProcessorCount={len(os.sched_getaffinity(0))}"]
            * (node == coordinator),
            f"-Dconfig=etc/{node}.properties",
            "-cp",
            deployment.program / "lib/*",
            "io.trino.server.TrinoServer",
        ]
    return commands


def parse_interval(text: str) -> timedelta:
    days, _, clock = text.partition(" ")
    hours, minutes, seconds = map(float, clock.split(":"))
    return timedelta(int(days), hours=hours, minutes=minutes, seconds=seconds)


def convert_rows(rows: list[list[Any]], type_names: list[str]) -> Rows:
    known_parsers: dict[str, Callable[[Any], Any]] = {
        "decimal": Decimal,
        "timestamp": datetime.fromisoformat,
        "interval day to second": parse_interval,
    }
    parsers = [known_parsers.get(name.partition("(")[0].lower()) for name in type_names]
    for row in rows:
        yield [
            parse(value) if parse and value is not None else value
            for parse, value in zip(parsers, row, strict=True)
        ]


def run_query(address: str, timeout_seconds: int, sql: str) -> Rows:
    headers = {
        "X-Trino-User": "operator",
        "X-Trino-Catalog": "hive",
        "X-Trino-Schema": "grid",
        "X-Trino-Session": f"query_max_run_time={timeout_seconds}s",
    }
    rows = []
    with contextlib.closing(http.client.HTTPConnection(address, PORT)) as connection:
        connection.request("POST", "/v1/statement", sql.encode(), headers)
        while True:
            response = connection.getresponse()
            text = response.read().decode()
            if response.status != http.HTTPStatus.OK:
                raise StatementError(f"status {response.status}: {text}")
            page = json.loads(text)
            if "error" in page:
                raise StatementError(page["error"]["message"])
            rows += page.get("data", [])
            if "nextUri" not in page:
                return convert_rows(
                    rows, [column["type"] for column in page.get("columns", [])]
                )
            connection.request("GET", urlsplit(page["nextUri"]).path, headers=headers)


@contextlib.contextmanager
def run_trino(deployment: Deployment) -> Iterator[System]:
    """The coordinator is the node with the most links."""
    network = deployment.network
    coordinator = network.nodes[int(network.mesh.node_capacities.argmax())]
    address = network.addresses[coordinator]
    prepare = partial(run_query, address, PREPARATION_TIMEOUT_SECONDS)

    def check_workers() -> str:
        try:
            [(count, version)] = prepare(
                "SELECT count(*), max(node_version) FROM system.runtime.nodes WHERE state = 'active'"
            )
        except StatementError as error:
            raise ConnectionError(error) from error
        if count < len(network.nodes):
            time.sleep(2)
            raise ConnectionError(f"{count} of {len(network.nodes)} nodes are active")
        return str(version)

    def run_statement(statement: Statement) -> Rows:
        return run_query(address, deployment.timeout_seconds, statement.sql)

    def open_client(_: str) -> Client:
        # The tasks of a query send their statistics after it has ended.
        network.wait_until_drained()
        return run_statement

    with network.run_servers(configure_servers(deployment, coordinator)):
        statements: dict[str, str] = {}
        write_part = partial(
            write_files, deployment.workload, network.directory / "tables"
        )
        with ProcessPoolExecutor(
            len(os.sched_getaffinity(0)), multiprocessing.get_context("fork")
        ) as processes:
            for part_statements in processes.map(write_part, range(len(network.nodes))):
                statements |= part_statements
        version = retry_until_started(check_workers, ConnectionError)
        prepare("CREATE SCHEMA grid")
        for name, statement in statements.items():
            prepare(statement)
            # That gives the optimizer its statistics, and warms up every worker.
            prepare(f"ANALYZE {name}")
        yield System(f"Trino {version}", open_client)
