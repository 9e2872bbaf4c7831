"""Sessions whose tests need a node's signals, log or memory limit."""

import os
import select
import signal
import socket
import struct

import psycopg
import pytest
from conftest import wait_until
from psycopg import errors, pq


def encode_message(message_type, body=b""):
    return message_type + struct.pack("!i", 4 + len(body)) + body


def encode_statement(text, max_row_count=0):
    return (
        encode_message(b"P", b"\0" + text.encode() + bytes(3))
        + encode_message(b"B", bytes(8))
        + encode_message(b"E", struct.pack("!xi", max_row_count))
    )


def exchange_messages(connection, request, terminator=b"Z\0\0\0\5"):
    """Returns the reply up to `terminator` or the end of the connection."""
    with socket.socket(fileno=os.dup(connection.fileno())) as client:
        client.settimeout(20)
        client.sendall(request)
        reply = b""
        while terminator not in reply and (data := client.recv(4096)):
            reply += data
        return reply


def open_connection(cluster, **options):
    dsn = cluster.nodes[0]["dsn"]
    return psycopg.connect(dsn, sslmode="disable", autocommit=True, **options)


def begin_login(node, password):
    """Returns a client of the role analyst that has received the first challenge."""
    options = {"user": "analyst", "password": password, "sslmode": "disable"}
    dsn = psycopg.conninfo.make_conninfo(node["dsn"], **options)
    client = pq.PGconn.connect_start(dsn.encode())
    while client.status != pq.ConnStatus.AWAITING_RESPONSE:
        select.select([], [client.socket], [], 20)
        assert client.connect_poll() != pq.PollingStatus.FAILED
    select.select([client.socket], [], [], 20)
    return client


@pytest.fixture
def cluster(start_cluster):
    return start_cluster(4)


def test_shutdown_answers_the_sync_of_a_committed_write(cluster):
    connection, idle_connection = open_connection(cluster), open_connection(cluster)
    connection.execute("BEGIN; INSERT INTO readings VALUES (1, 1)")
    request = encode_statement("COMMIT") + encode_message(b"H")
    exchange_messages(connection, request, b"COMMIT")
    os.kill(cluster.nodes[0]["pid"], signal.SIGTERM)
    assert b"57P01" in exchange_messages(idle_connection, b"")
    assert exchange_messages(connection, encode_message(b"S")).startswith(b"Z")


def test_login_may_precede_the_arrival_of_its_role(cluster):
    client = begin_login(cluster.nodes[0], "example")
    cluster.run_sql(0, "CREATE ROLE analyst PASSWORD 'example'")
    roles = cluster.run_sql(0, "SELECT usename FROM pg_stat_activity")
    wait_until(lambda: client.connect_poll() == pq.PollingStatus.OK)
    assert client.exec_(b"SELECT 1").error_message == b""
    assert ("analyst",) not in roles


def test_locked_out_session_reads_no_suspended_portal(cluster):
    cluster.run_sql(0, "CREATE ROLE analyst PASSWORD 'leaked'")
    connection = open_connection(cluster, user="analyst", password="leaked")
    connection.execute("BEGIN")
    request = encode_statement("SELECT 'secret' FROM generate_series(1, 2)", 1)
    assert b"secret" in exchange_messages(connection, request + encode_message(b"S"))
    cluster.run_sql(0, "ALTER ROLE analyst PASSWORD 'reset'")
    request = encode_message(b"E", bytes(5)) + encode_message(b"S")
    reply = exchange_messages(connection, request)
    assert b"42501" in reply
    assert b"secret" not in reply


def test_oversized_remainder_of_a_failed_copy_is_ignored(cluster):
    request = encode_message(b"d", bytes(65 << 20)) + encode_message(
        b"Q", b"SELECT 1\0"
    )
    assert b"SELECT 1" in exchange_messages(open_connection(cluster), request)


def test_unknown_message_type_is_reported(cluster):
    assert b"08P01" in exchange_messages(open_connection(cluster), encode_message(b"Y"))


def test_timeout_interrupts_the_decoding_of_a_parameter(cluster):
    connection = open_connection(cluster)
    connection.pgconn.prepare(b"numbers", b"SELECT cardinality($1::numeric[])")
    connection.execute("SET statement_timeout = 50")
    value = b"{1" + b",1e131071" * 1000 + b"}"
    body = b"\0numbers\0" + struct.pack("!hhi", 0, 1, len(value)) + value + bytes(2)
    request = encode_message(b"B", body) + encode_message(b"S")
    assert b"57014" in exchange_messages(connection, request)


def test_client_input_counts_against_the_memory_limit(cluster):
    cluster.stop_node(0)
    cluster.start_node(0, "--memory-limit-mib", "128")
    connection = open_connection(cluster)
    with pytest.raises(errors.OutOfMemory):
        connection.execute("SELECT %s::int[] IS NULL", ["{1" + ",1" * 3_000_000 + "}"])
    with pytest.raises(errors.OutOfMemory):
        for index in range(300):
            connection.execute(f"PREPARE s{index} AS SELECT 1 IN (0{',1' * 1950})")


def test_log_has_refusals_of_parse_and_copy(cluster, tmp_path):
    cluster.stop_node(0)
    log_path = tmp_path / "node.log"
    with log_path.open("w") as log:
        cluster.spawn_node(0, log=log)
    wait_until(lambda: cluster.check_health(0, "ready"))
    connection = open_connection(cluster)
    with pytest.raises(errors.FeatureNotSupported):
        connection.execute("SELECT * FROM readings FOR UPDATE", binary=True)
    request = encode_message(b"Q", b"COPY readings FROM STDIN\0")
    assert b"57014" in exchange_messages(
        connection, request + encode_message(b"f", b"\0")
    )
    wait_until(lambda: log_path.read_text().count("statement refused") == 2)


def test_message_counts_against_the_memory_limit(cluster):
    cluster.stop_node(0)
    cluster.start_node(0, "--memory-limit-mib", "64")
    connection = open_connection(cluster)
    request = encode_message(b"C", b"P" + b"x" * (60 << 20) + b"\0")
    assert b"53200" in exchange_messages(connection, request + encode_message(b"S"))
    assert connection.execute("SELECT 1").fetchall() == [(1,)]


def test_escaped_separators_of_copy_count_against_the_memory_limit(cluster):
    cluster.stop_node(0)
    cluster.start_node(0, "--memory-limit-mib", "128")
    connection = open_connection(cluster)
    connection.execute("CREATE TEMP TABLE lists (ids int[])")
    statement = "COPY lists FROM STDIN"
    with (
        pytest.raises(errors.OutOfMemory, match="COPY line 1"),
        connection.cursor().copy(statement) as copy,
    ):
        copy.write("{1" + r"\0541" * 2_000_000 + "}\n")


def test_resumed_node_refuses_a_replaced_password(cluster):
    cluster.run_sql(0, "CREATE ROLE analyst PASSWORD 'leaked'")
    client = begin_login(cluster.nodes[1], "leaked")
    os.kill(cluster.nodes[1]["pid"], signal.SIGSTOP)
    try:
        # The first message of the authentication is the first that the node reads.
        client.connect_poll()
        cluster.run_sql(0, "ALTER ROLE analyst PASSWORD 'reset'")
    finally:
        os.kill(cluster.nodes[1]["pid"], signal.SIGCONT)
    final_states = [pq.PollingStatus.OK, pq.PollingStatus.FAILED]
    wait_until(lambda: client.connect_poll() in final_states)
    assert b"password authentication failed" in client.error_message
