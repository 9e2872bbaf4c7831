"""Message sequences that client libraries do not send on request.

The expected replies are PostgreSQL's. Under `scripts/with-postgres` they are checked against it too.
"""

import os
import socket
import struct
import time
from concurrent.futures import ThreadPoolExecutor

import psycopg
import pytest

SERIES = "SELECT generate_series(1, 4)"
INSERT = "INSERT INTO wire VALUES (1)"
COUNT = "SELECT count(*) FROM wire"


def encode_message(message_type, body=b""):
    return message_type + struct.pack("!i", 4 + len(body)) + body


def encode_step(step):
    """A step is the message type and its arguments, separated by `|`."""
    match step.split("|"):
        case ["P", statement, text]:
            body = f"{statement}\0{text}\0".encode() + bytes(2)
        case ["B", portal, statement]:
            body = f"{portal}\0{statement}\0".encode() + bytes(6)
        case ["E", portal, max_row_count]:
            body = f"{portal}\0".encode() + struct.pack("!i", int(max_row_count))
        case ["d", data]:
            body = data.encode()
        case [_, *texts]:
            body = "".join(f"{text}\0" for text in texts).encode()
    return encode_message(step[0].encode(), body)


def list_steps(text):
    return [f"P||{text}", "B||", "E||0"]


def read_reply(stream):
    message_type, length = struct.unpack("!ci", stream.read(5))
    body = stream.read(length - 4)
    match message_type:
        case b"C":
            return body[:-1].decode()
        case b"D":
            return f"({body[6:].decode()})"
        case b"E":
            return body.split(b"\0C")[1][:5].decode()
        case b"Z":
            return f"ready {body.decode()}"
        case b"s":
            return "suspended"
        case b"I":
            return "empty"
        case _:
            return None


CASES = {
    "row limit": (
        [f"P||{SERIES}", "B||", "E||3", "E||3", "E||3", "B||", "E||4", "E||4", "S"],
        (
            "(1), (2), (3), suspended, (4), SELECT 1, SELECT 0, "
            "(1), (2), (3), (4), suspended, SELECT 0, ready I"
        ),
    ),
    "CLOSE ALL closes portals": (
        [
            "Q|BEGIN",
            f"P|s|{SERIES}",
            "B|p|s",
            "E|p|1",
            "S",
            "Q|CLOSE ALL",
            "E|p|1",
            "S",
        ],
        "BEGIN, ready T, (1), suspended, ready T, CLOSE CURSOR ALL, ready T, 34000, ready E",
    ),
    "write runs once": (
        [*list_steps(INSERT), "E||0", "S", f"Q|{COUNT}"],
        "INSERT 0 1, 55000, ready I, (0), SELECT 1, ready I",
    ),
    "error undoes the pipeline and skips until Sync": (
        [
            *list_steps(INSERT),
            *list_steps("SELECT 1/0"),
            *list_steps(INSERT),
            f"Q|{INSERT}",
            "S",
            *list_steps(COUNT),
            "S",
        ],
        "INSERT 0 1, 22012, ready I, (0), SELECT 1, ready I",
    ),
    "COMMIT splits a pipeline": (
        [
            *list_steps(INSERT),
            *list_steps("COMMIT"),
            *list_steps(INSERT),
            "E|missing|0",
            "S",
            f"Q|{COUNT}",
        ],
        "INSERT 0 1, COMMIT, INSERT 0 1, 34000, ready I, (1), SELECT 1, ready I",
    ),
    "ROLLBACK TO closes its own portal": (
        [
            "Q|BEGIN; SAVEPOINT a",
            *["P||ROLLBACK TO a", "B|p|", "E|p|0"] * 2,
            "S",
        ],
        "BEGIN, SAVEPOINT, ready T, ROLLBACK, ROLLBACK, ready T",
    ),
    "FETCH is prepared before its cursor": (
        [
            *["P|f|FETCH 2 FROM c", "B||f", "E||0", "S"],
            f"Q|BEGIN; DECLARE c CURSOR FOR {SERIES}",
            *["B||f", "D|P", "E||0", "B||f", "E||0", "S"],
        ],
        (
            "34000, ready I, BEGIN, DECLARE CURSOR, ready T, "
            "(1), (2), FETCH 2, (3), (4), FETCH 2, ready T"
        ),
    ),
    "portal name is unique": ([f"P||{SERIES}", "B|p|", "B|p|", "S"], "42P03, ready I"),
    "portal ends with its transaction": (
        ["Q|BEGIN", f"P||{INSERT}", "B|p|", "Q|COMMIT; BEGIN", "E|p|0", "S"],
        "BEGIN, ready T, COMMIT, BEGIN, ready T, 34000, ready E",
    ),
    "portal survives a rollback to a later savepoint": (
        [
            "Q|BEGIN",
            f"P||{SERIES}",
            "B|p|",
            "E|p|1",
            "Q|SAVEPOINT s; SELECT 1/0",
            "E|p|1",
            "S",
            "Q|ROLLBACK TO s",
            "E|p|1",
            "S",
        ],
        (
            "BEGIN, ready T, (1), suspended, SAVEPOINT, 22012, ready E, 25P02, ready E, "
            "ROLLBACK, ready T, (2), suspended, ready T"
        ),
    ),
    "portal ends with a rollback to an earlier savepoint": (
        [
            f"Q|BEGIN; SAVEPOINT s; {INSERT}; SAVEPOINT t",
            f"P||{COUNT}",
            "B|p|",
            "Q|RELEASE t; ROLLBACK TO s",
            "E|p|0",
            "S",
        ],
        (
            "BEGIN, SAVEPOINT, INSERT 0 1, SAVEPOINT, ready T, "
            "RELEASE, ROLLBACK, ready T, 34000, ready E"
        ),
    ),
    "snapshot of a query dates from Bind": (
        [f"P||{COUNT}", "B|p|", *list_steps(INSERT), "E|p|0", "S"],
        "INSERT 0 1, (0), SELECT 1, ready I",
    ),
    "error of a bound query waits for Execute": (
        [
            f"Q|BEGIN; {INSERT}",
            "P||SELECT 1 / (id - 1) FROM wire",
            "B|p|",
            "S",
            f"Q|{COUNT}",
            "E|p|0",
            "S",
        ],
        "BEGIN, INSERT 0 1, ready T, ready T, (1), SELECT 1, ready T, 22012, ready E",
    ),
    "literal keeps the time zone of Parse": (
        [
            "Q|SET TIME ZONE 'UTC'",
            "P|a|SELECT timestamptz '2025-01-01 00:00'",
            "Q|SET TIME ZONE 'Asia/Tokyo'",
            "B||a",
            "E||0",
            "S",
        ],
        "SET, ready I, SET, ready I, (2025-01-01 09:00:00+09), SELECT 1, ready I",
    ),
    "simple query closes the unnamed statement": (
        [f"P||{INSERT}", "Q|", "B||", "S"],
        "empty, ready I, 26000, ready I",
    ),
    "SQL and the protocol share statement names": (
        [
            "P|a|SELECT 1",
            "Q|EXECUTE a; PREPARE b AS SELECT 2",
            "B||b",
            "E||0",
            "Q|DEALLOCATE ALL",
            "B||a",
            "S",
        ],
        "(1), SELECT 1, PREPARE, ready I, (2), SELECT 1, DEALLOCATE ALL, ready I, 26000, ready I",
    ),
    "changed result type writes nothing": (
        [
            f"P|a|{INSERT} RETURNING *",
            "Q|ALTER TABLE wire ADD note text",
            "B||a",
            "E||0",
            "S",
            f"Q|{COUNT}",
        ],
        "ALTER TABLE, ready I, 0A000, ready I, (0), SELECT 1, ready I",
    ),
    "COPY ignores Sync and fails as a whole": (
        [
            *list_steps("COPY wire FROM STDIN"),
            "S",
            "d|1\n",
            "f|cause",
            "S",
            "Q|COPY wire FROM STDIN",
            "d|1\r2\n",
            "c",
            f"Q|{COUNT}",
        ],
        "57014, ready I, 22P04, ready I, (0), SELECT 1, ready I",
    ),
    "COPY of the extended protocol commits with its pipeline": (
        [
            *list_steps("COPY wire FROM STDIN"),
            *["S", "d|1\n", "c", *list_steps("SELECT 1/0"), "S"],
            *list_steps("COPY wire FROM STDIN"),
            *["S", "d|1\n", "c", "S", f"Q|{COUNT}"],
        ],
        "COPY 1, 22012, ready I, COPY 1, ready I, (1), SELECT 1, ready I",
    ),
    "failed export undoes its request": (
        [
            f"Q|{INSERT}; COPY wire TO STDOUT",
            f"Q|CREATE TEMP TABLE batch AS SELECT 0 AS id; {INSERT}; COPY (SELECT 1 / id FROM batch) TO STDOUT",
            f"Q|{COUNT}",
        ],
        "INSERT 0 1, COPY 1, ready I, SELECT 1, INSERT 0 1, 22012, ready I, (1), SELECT 1, ready I",
    ),
    "malformed message is an error": (
        ["Q", f"Q|{INSERT}|garbage", "B", "S", "E|", "S", f"Q|{COUNT}"],
        "08P01, ready I, " * 4 + "(0), SELECT 1, ready I",
    ),
    "long application name is truncated": (
        [f"Q|SET application_name = '{'a' * 40_000}'", "Q|SHOW application_name"],
        f"SET, ready I, ({'a' * 63}), SHOW, ready I",
    ),
    "COPY rejects options that it would ignore": (
        [
            "Q|COPY wire FROM STDIN (QUOTE '\"')",
            "Q|COPY wire FROM STDIN (NULL 'a', NULL 'b')",
            "Q|COPY wire FROM STDIN (DELIMITER '.')",
        ],
        "0A000, ready I, 42601, ready I, 22023, ready I",
    ),
}


def exchange_steps(connection, steps, ready_count=1):
    with socket.socket(fileno=os.dup(connection.fileno())) as client:
        client.settimeout(60)
        client.sendall(b"".join(map(encode_step, steps)))
        replies = []
        with client.makefile("rb") as stream:
            while ", ".join(replies).count("ready") < ready_count:
                replies += filter(None, [read_reply(stream)])
    return replies


@pytest.mark.parametrize("name", CASES)
def test_replies_are_those_of_postgresql(dsn, name):
    steps, expected = CASES[name]
    for server_dsn in filter(None, [os.environ.get("POSTGRES_DSN"), dsn]):
        connection = psycopg.connect(server_dsn, sslmode="disable", autocommit=True)
        connection.execute("DROP TABLE IF EXISTS wire; CREATE TABLE wire (id integer)")
        replies = exchange_steps(connection, steps, expected.count("ready"))
        connection.close()
        assert ", ".join(replies) == expected, server_dsn


@pytest.mark.parametrize("last_step", ["H", "C|P"])
def test_single_statement_is_retried_despite_a_step_before_sync(dsn, last_step):
    update = "UPDATE wire SET id = id + 1 WHERE cutwise_node = current_node()"

    def run_updates(_):
        with psycopg.connect(dsn, sslmode="disable", autocommit=True) as connection:
            steps = [*list_steps(update), last_step, "S"]
            for _ in range(25):
                assert exchange_steps(connection, steps) == ["UPDATE 1", "ready I"]

    with psycopg.connect(dsn, autocommit=True) as connection:
        connection.execute("DROP TABLE IF EXISTS wire")
        connection.execute("CREATE TABLE wire AS SELECT 0 AS id")
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(run_updates, range(4)))


def test_bind_without_execute_signals_no_session(dsn):
    with (
        psycopg.connect(dsn, sslmode="disable", autocommit=True) as connection,
        psycopg.connect(dsn, autocommit=True) as target,
    ):
        query = f"SELECT pg_terminate_backend({target.info.backend_pid})"
        exchange_steps(connection, [f"P||{query}", "B||", "C|P", "S"])
        target.execute("SELECT 1")


LARGE_ROW_COUNT = 5000
LARGE_VALUE = "repeat('x', 20000)"
LARGE_QUERY = f"SELECT {LARGE_VALUE} FROM generate_series(1, {LARGE_ROW_COUNT})"


def interrupt_transfer(connection, steps, interrupt):
    """Calls `interrupt` at the first row, and returns the last reply before `ready`."""
    with socket.socket(fileno=os.dup(connection.fileno())) as client:
        client.settimeout(60)
        client.sendall(b"".join(map(encode_step, steps)))
        with client.makefile("rb") as stream:
            while not (last_reply := read_reply(stream) or "").startswith("("):
                assert not last_reply.startswith("ready")
            interrupt()
            while not (reply := read_reply(stream) or "").startswith("ready"):
                last_reply = reply
    return last_reply


@pytest.mark.parametrize(
    ("steps", "expected"),
    [
        ([f"Q|{LARGE_QUERY}"], "57014"),
        ([*list_steps(LARGE_QUERY), "S"], "57014"),
        ([f"Q|BEGIN; {INSERT}; {LARGE_QUERY}"], "57014"),
        ([f"Q|{INSERT}; {LARGE_QUERY}"], f"SELECT {LARGE_ROW_COUNT}"),
        *(
            (
                [
                    f"Q|INSERT INTO wire (id, cutwise_node) SELECT g, '{home}' FROM "
                    + f"generate_series(1, {LARGE_ROW_COUNT}) g RETURNING left({LARGE_VALUE}, 5000)"
                ],
                f"INSERT 0 {LARGE_ROW_COUNT}",
            )
            for home in "ab"
        ),
    ],
)
def test_cancellation_stops_a_transfer_unless_a_write_is_committed(
    dsn, steps, expected
):
    with psycopg.connect(dsn, sslmode="disable", autocommit=True) as connection:
        connection.execute("DROP TABLE IF EXISTS wire; CREATE TABLE wire (id integer)")
        assert interrupt_transfer(connection, steps, connection.cancel_safe) == expected


def test_statement_timeout_stops_a_transfer_and_closes_its_cursor(dsn):
    with psycopg.connect(dsn, sslmode="disable", autocommit=True) as connection:
        connection.execute(f"DECLARE c CURSOR WITH HOLD FOR {LARGE_QUERY}")
        connection.execute("SET statement_timeout = '3s'")
        steps = ["Q|FETCH ALL FROM c"]
        assert interrupt_transfer(connection, steps, lambda: time.sleep(3.1)) == "57014"
        assert exchange_steps(connection, steps) == ["34000", "ready I"]


@pytest.mark.parametrize(
    ("start", "recovery"),
    [("SELECT 1", "SELECT 1"), ("BEGIN; SAVEPOINT s", "ROLLBACK TO s")],
)
def test_failed_fetch_skips_no_rows(dsn, start, recovery):
    with psycopg.connect(dsn, autocommit=True) as connection:
        connection.execute(
            "DECLARE c CURSOR WITH HOLD FOR "
            "SELECT i, timestamptz '1960-01-01 00:00+00' FROM generate_series(1, 4) i"
        )
        connection.execute("SET TIME ZONE 'Europe/Oslo'")
        connection.execute(start)
        with pytest.raises(psycopg.errors.FeatureNotSupported):
            connection.execute("FETCH 2 FROM c")
        connection.execute(f"{recovery}; SET TIME ZONE 'UTC'")
        rows = connection.execute("FETCH ALL FROM c").fetchall()
        assert [row[0] for row in rows] == [1, 2, 3, 4]
