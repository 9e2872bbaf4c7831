"""A minimal distributed database around an embedded engine, for hand-written plans.

It is no product, but what the plans of a coordinator-based system cost without that system's
overhead: one compressed request and one compressed response for each node, on open connections, with
no planning, snapshot, encryption or replication. The coordinator merges in DuckDB. A statement may contain:

    gather('TARGETS', $$SQL$$)    the rows of SQL on the homes of a table, or on a list of nodes
    list_values($v$SQL$v$)        the values that SQL selects on the coordinator, separated by commas
"""

import contextlib
import multiprocessing
import os
import re
import selectors
import socket
import struct
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from functools import partial
from typing import Any

import pyarrow as pa
from cluster import bind_process

from peers.engines import ENGINES, DuckDb
from peers.network import retry_until_started
from peers.workload import Client, Deployment, Rows, Statement, StatementError, System

PORT = 17000
# The kind, and the lengths of the compressed and the original payload.
HEADER = struct.Struct("<BII")
# The first three carry SQL. The response to PARTIAL omits the schema.
STATEMENT, PARTIAL, PARTIAL_WITH_SCHEMA, CONNECT, SUCCESS, FAILURE = range(6)
GATHER_PATTERN = re.compile(r"gather\('([^']*)', \$\$(.*?)\$\$\)", re.DOTALL)
VALUES_PATTERN = re.compile(r"list_values\(\$v\$(.*?)\$v\$\)", re.DOTALL)
CONNECTING_THREAD_COUNT = 64
RECEIVE_BYTES = 1 << 18
RESET_ON_CLOSE = struct.pack("ii", 1, 0)


def encode_message(kind: int, payload: bytes) -> bytes:
    compressed = pa.Codec("zstd", 3).compress(payload, asbytes=True) if payload else b""
    return bytes(HEADER.pack(kind, len(compressed), len(payload)) + compressed)


def encode_table(rows: pa.Table, includes_schema: bool) -> bytes:
    batches = [batch for batch in rows.combine_chunks().to_batches() if len(batch)]
    return b"".join(
        item.serialize() for item in [rows.schema] * includes_schema + batches
    )


def decode_tables(payloads: list[bytes]) -> pa.Table:
    """Only the first has the schema."""
    return pa.ipc.open_stream(b"".join(payloads)).read_all().combine_chunks()


class Connection:
    def __init__(self, stream: socket.socket) -> None:
        stream.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        stream.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, RESET_ON_CLOSE)
        self.stream, self.buffer = stream, bytearray()

    def receive_messages(self) -> list[tuple[int, bytes]]:
        """Waits for more bytes, and returns the messages that they complete."""
        data = self.stream.recv(RECEIVE_BYTES)
        if not data:
            raise ConnectionResetError("the other end closed the connection")
        self.buffer += data
        messages = []
        while len(self.buffer) >= HEADER.size:
            kind, length, original_length = HEADER.unpack_from(self.buffer)
            end = HEADER.size + length
            if len(self.buffer) < end:
                break
            payload = bytes(self.buffer[HEADER.size : end])
            del self.buffer[:end]
            if payload:
                payload = pa.decompress(payload, original_length, "zstd", asbytes=True)
            messages.append((kind, payload))
        return messages


def open_connection(address: str) -> Connection:
    connect = partial(socket.create_connection, (address, PORT))
    return Connection(retry_until_started(connect, OSError))


def exchange_messages(
    requests: dict[Connection, list[bytes]], timeout_seconds: float | None = None
) -> dict[Connection, list[bytes]]:
    """Sends all requests at once, and returns the payload of each response."""
    start_time = time.monotonic()
    responses: dict[Connection, list[bytes]] = {item: [] for item in requests}
    with selectors.DefaultSelector() as selector:
        for connection, messages in requests.items():
            connection.stream.sendall(b"".join(messages))
            selector.register(connection.stream, selectors.EVENT_READ, connection)
        while selector.get_map():
            remaining_seconds = timeout_seconds and (
                start_time + timeout_seconds - time.monotonic()
            )
            if remaining_seconds is not None and remaining_seconds <= 0:
                raise StatementError(f"timeout after {timeout_seconds} s")
            for key, _ in selector.select(remaining_seconds):
                for kind, payload in key.data.receive_messages():
                    if kind == FAILURE:
                        raise StatementError(payload.decode())
                    responses[key.data].append(payload)
                if len(responses[key.data]) == len(requests[key.data]):
                    selector.unregister(key.fileobj)
    return responses


class Server:
    def __init__(self, deployment: Deployment, engine_name: str, node: str) -> None:
        self.deployment, self.node = deployment, node
        workload, directory = deployment.workload, deployment.network.directory / node
        self.engine = ENGINES[engine_name](directory, deployment.timeout_seconds)
        self.engine.load_tables(list(workload.list_node_tables(node)))
        self.engine_lock = threading.Lock()
        self.connections: dict[str, Connection] = {}
        if node in workload.list_coordinators():
            self.merger = DuckDb(directory / "copies", deployment.timeout_seconds)
            self.merger.load_tables(list(workload.list_copied_tables(node)))

    def connect_to_nodes(self) -> None:
        """Returns once every node has loaded its tables, and has ended any earlier query."""
        if self.connections:
            return
        addresses = self.deployment.network.addresses
        with ThreadPoolExecutor(CONNECTING_THREAD_COUNT) as threads:
            connections = list(threads.map(open_connection, addresses.values()))
        request = encode_message(PARTIAL, b"SELECT 1")
        exchange_messages({connection: [request] for connection in connections})
        self.connections = dict(zip(addresses, connections, strict=True))

    def format_values(self, match: re.Match[str]) -> str:
        values = self.merger.run_query(match[1]).column(0).to_pylist()
        return ",".join(map(str, values)) or "NULL"

    def gather_tables(self, gathers: list[tuple[str, str]]) -> list[pa.Table]:
        requests: dict[Connection, list[bytes]] = {}
        connection_lists = []
        for targets, sql in gathers:
            nodes = self.deployment.workload.homes.get(targets) or targets.split(",")
            # The coordinator's own response has the schema, which then crosses no link.
            first, *others = sorted(nodes, key=lambda node: node != self.node)
            connection_lists.append(
                [self.connections[node] for node in [first, *others]]
            )
            messages = [encode_message(PARTIAL_WITH_SCHEMA, sql.encode())]
            messages += [encode_message(PARTIAL, sql.encode())] * len(others)
            for connection, message in zip(connection_lists[-1], messages, strict=True):
                requests.setdefault(connection, []).append(message)
        # The local query starts last, because it takes the core.
        if (local_connection := self.connections[self.node]) in requests:
            requests[local_connection] = requests.pop(local_connection)
        responses = exchange_messages(requests, self.deployment.timeout_seconds)
        return [
            decode_tables([responses[connection].pop(0) for connection in connections])
            for connections in connection_lists
        ]

    def run_statement(self, sql: str) -> pa.Table:
        sql = VALUES_PATTERN.sub(self.format_values, sql)
        gathers = list(dict.fromkeys(GATHER_PATTERN.findall(sql)))
        for index, rows in enumerate(self.gather_tables(gathers)):
            self.merger.connection.register(f"gathered_{index}", rows)
        return self.merger.run_query(
            GATHER_PATTERN.sub(
                lambda match: f"gathered_{gathers.index(match.groups())}", sql
            )
        )

    def coordinate_statement(self, text: str) -> bytes:
        """`text` starts with a line that names the node which merges."""
        node, _, sql = text.partition("\n")
        try:
            if node == self.node:
                return encode_table(self.run_statement(sql), includes_schema=True)
            connection = self.connections[node]
            request = encode_message(STATEMENT, text.encode())
            return exchange_messages({connection: [request]})[connection][0]
        except StatementError:
            # That discards the responses which are still on their way.
            while self.connections:
                self.connections.popitem()[1].stream.close()
            raise

    def handle_message(self, kind: int, text: str) -> bytes:
        if kind == CONNECT:
            self.connect_to_nodes()
            return b""
        if kind == STATEMENT:
            return self.coordinate_statement(text)
        with self.engine_lock:
            return encode_table(
                self.engine.run_query(text), kind == PARTIAL_WITH_SCHEMA
            )

    def serve_connection(self, connection: Connection) -> None:
        with connection.stream, contextlib.suppress(ConnectionError):
            while True:
                for kind, payload in connection.receive_messages():
                    try:
                        response = SUCCESS, self.handle_message(kind, payload.decode())
                    except StatementError as error:
                        response = FAILURE, str(error).encode()
                    connection.stream.sendall(encode_message(*response))


def serve_node(
    deployment: Deployment, engine_name: str, node: str, core: int | None
) -> None:
    pa.set_cpu_count(1)
    server = Server(deployment, engine_name, node)
    if core is not None:
        bind_process(os.getpid(), core)
    with socket.create_server(("", PORT)) as listener:
        while True:
            connection = Connection(listener.accept()[0])
            threading.Thread(target=server.serve_connection, args=[connection]).start()


@contextlib.contextmanager
def run_servers(deployment: Deployment, engine_name: str) -> Iterator[None]:
    """Starts the nodes of this machine. Each gets a core of its own, if there are enough."""
    nodes, cores = deployment.network.namespace_paths, sorted(os.sched_getaffinity(0))
    with contextlib.ExitStack() as cleanup:
        for index, node in enumerate(nodes):
            core = cores[index] if len(nodes) <= len(cores) else None
            process = multiprocessing.get_context("fork").Process(
                target=serve_node, args=(deployment, engine_name, node, core)
            )
            with deployment.network.enter_node(node):
                process.start()
            cleanup.callback(process.join)
            cleanup.callback(process.kill)
        yield


def convert_rows(rows: pa.Table) -> Rows:
    def convert_column(column: pa.ChunkedArray) -> list[Any]:
        if column.type != pa.month_day_nano_interval():
            return list(column.to_pylist())
        return [
            value and timedelta(value.days, microseconds=value.nanoseconds // 1000)
            for value in column.to_pylist()
        ]

    yield from zip(*map(convert_column, rows.columns), strict=True)


@contextlib.contextmanager
def run_scatter_gather(deployment: Deployment, engine_name: str) -> Iterator[System]:
    homes = deployment.workload.homes
    single_homes = {nodes[0] for nodes in homes.values() if len(nodes) == 1}
    connections: dict[str, Connection] = {}

    def run_statement(node: str, statement: Statement) -> Rows:
        merging_node = homes[statement.home_table][0] if statement.home_table else node
        request = encode_message(STATEMENT, f"{merging_node}\n{statement.sql}".encode())
        responses = exchange_messages({connections[node]: [request]})
        return convert_rows(decode_tables(responses[connections[node]]))

    def open_client(client_node: str) -> Client:
        for node in {client_node, *single_homes}:
            if node not in connections:
                connections[node] = open_connection(deployment.network.addresses[node])
            exchange_messages({connections[node]: [encode_message(CONNECT, b"")]})
        return partial(run_statement, client_node)

    with run_servers(deployment, engine_name):
        yield System(f"Plans on {ENGINES[engine_name].version}", open_client)
