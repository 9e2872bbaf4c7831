"""psycopg in its default transaction mode."""

import os
import socket
from datetime import UTC, date, datetime, time, timedelta
from decimal import Decimal

import psycopg
import pytest
from psycopg import errors

TYPED_VALUES = {
    "boolean": True,
    "smallint": -32768,
    "integer": 70_000,
    "bigint": 2**63 - 1,
    "numeric": Decimal("-123456789012345678901234567890.00120"),
    "real": 0.5,
    "double precision": 0.1,
    "text": 'tab\t "quote" \\ süd\n',
    "varchar": "",
    "date": date(1969, 7, 20),
    "time": time(23, 59, 59, 1),
    "timestamp": datetime(2024, 2, 29, 12, 0, 0, 1),
    "timestamptz": datetime(2024, 2, 29, 12, tzinfo=UTC),
    "text[]": ["a,b", None, "NULL"],
    "integer[]": [1, -2],
}
COLUMNS = ", ".join(f"c{index} {name}" for index, name in enumerate(TYPED_VALUES))
ROWS = [tuple(TYPED_VALUES.values()), (None,) * len(TYPED_VALUES)]


@pytest.fixture
def connection(dsn):
    with psycopg.connect(dsn) as connection:
        yield connection


def count_rows(dsn, table):
    with psycopg.connect(dsn) as connection:
        return connection.execute(f"SELECT count(*) FROM {table}").fetchone()[0]


@pytest.mark.parametrize("placeholder", ["%s", "%t", "%b"])
def test_every_type_round_trips_as_a_parameter(connection, placeholder):
    connection.execute(f"DROP TABLE IF EXISTS typed; CREATE TABLE typed ({COLUMNS})")
    placeholders = ", ".join([placeholder] * len(TYPED_VALUES))
    connection.cursor().executemany(f"INSERT INTO typed VALUES ({placeholders})", ROWS)
    connection.commit()
    for binary in [False, True]:
        assert (
            connection.execute(
                "SELECT * FROM typed ORDER BY c0", binary=binary
            ).fetchall()
            == ROWS
        )
    period = timedelta(days=-1, microseconds=5)
    assert connection.execute(f"SELECT {placeholder}", [period]).fetchone() == (period,)


@pytest.mark.parametrize("copy_format", ["text", "binary"])
def test_every_type_round_trips_through_copy(connection, copy_format):
    connection.execute(f"DROP TABLE IF EXISTS copied; CREATE TABLE copied ({COLUMNS})")
    with connection.cursor().copy(
        f"COPY copied FROM STDIN (FORMAT {copy_format})"
    ) as copy:
        copy.set_types(list(TYPED_VALUES))
        for row in ROWS:
            copy.write_row(row)
    connection.commit()
    query = f"COPY (SELECT * FROM copied ORDER BY c0) TO STDOUT (FORMAT {copy_format})"
    with connection.cursor().copy(query) as copy:
        copy.set_types(list(TYPED_VALUES))
        assert list(copy.rows()) == ROWS


def test_float_parameter_is_not_rounded_to_the_column_scale(connection):
    connection.execute("CREATE TABLE scaled (kwh DECIMAL(12,3))")
    connection.execute("INSERT INTO scaled VALUES (0.500), (0.501)")
    connection.commit()
    for minimum in [0.5004, Decimal("0.5004")]:
        query = "SELECT count(*) FROM scaled WHERE kwh >= %s"
        assert connection.execute(query, [minimum], prepare=True).fetchone() == (1,)


def test_only_commit_publishes_writes(connection, dsns):
    connection.execute("CREATE TABLE events (id INTEGER PRIMARY KEY)")
    connection.commit()
    connection.execute("INSERT INTO events VALUES (1)")
    assert connection.execute("SELECT id FROM events").fetchall() == [(1,)]
    assert count_rows(dsns[1], "events") == 0
    connection.rollback()

    connection.execute("INSERT INTO events VALUES (2)")
    with pytest.raises(errors.UniqueViolation), connection.transaction():
        connection.execute("INSERT INTO events VALUES (3)")
        connection.execute("INSERT INTO events VALUES (2)")
    connection.commit()
    assert connection.execute("SELECT id FROM events").fetchall() == [(2,)]
    assert count_rows(dsns[1], "events") == 1


def test_serializable_isolation_is_refused(connection):
    connection.isolation_level = psycopg.IsolationLevel.SERIALIZABLE
    with pytest.raises(errors.FeatureNotSupported, match="SERIALIZABLE"):
        connection.execute("SELECT 1")


def test_startup_time_zone_applies_to_parameters_results_and_copy(dsn):
    with psycopg.connect(dsn, options="-c TimeZone=Asia/Kolkata") as connection:
        connection.execute("CREATE TABLE zoned (seen_at timestamptz)")
        connection.execute("INSERT INTO zoned VALUES (%s)", ["1970-01-01 05:30"])
        cursor = connection.cursor()
        with cursor.copy("COPY zoned FROM STDIN") as copy:
            copy.write("1970-01-01 05:30\n")
        rows = connection.execute("SELECT * FROM zoned").fetchall()
        assert [row[0].isoformat() for row in rows] == ["1970-01-01T05:30:00+05:30"] * 2
        with cursor.copy("COPY zoned TO STDOUT") as copy:
            assert b"".join(copy) == b"1970-01-01 05:30:00+05:30\n" * 2


def test_named_cursor_fetches_and_scrolls(connection):
    with connection.cursor("numbers") as cursor:
        cursor.execute("SELECT generate_series(1, %s) AS number", [250])
        assert cursor.description[0].name == "number"
        assert cursor.fetchmany(2) == [(1,), (2,)]
        cursor.scroll(8)
        assert [number for (number,) in cursor] == list(range(11, 251))


@pytest.mark.parametrize("is_hashed", [False, True])
@pytest.mark.parametrize("password", ["\u2168\u00a0süd", "bell\u0007é", "\u00ad"])
def test_scram_agrees_with_libpq(dsn, connection, password, is_hashed):
    """SASLprep maps the first password, rejects the second and removes the third."""
    verifier = connection.pgconn.encrypt_password(password.encode(), b"scram").decode()
    text = verifier if is_hashed else password
    connection.execute(
        f"DROP ROLE IF EXISTS scram; CREATE ROLE scram PASSWORD '{text}'"
    )
    connection.commit()
    options = {"user": "scram", "sslmode": "require", "channel_binding": "require"}
    with psycopg.connect(dsn, password=password, **options) as session:
        assert session.execute("SELECT current_user").fetchone() == ("scram",)
    with pytest.raises(psycopg.OperationalError, match="authentication failed"):
        psycopg.connect(dsn, password=verifier, **options)


def test_cancel_connection_ends_its_tls_session(dsn):
    with psycopg.connect(dsn, sslmode="require") as connection:
        connection.cancel_safe()
        assert connection.execute("SELECT 1").fetchone() == (1,)


def test_copy_leaves_a_formula_unchanged(connection):
    with connection.cursor().copy("COPY (SELECT '=1+1') TO STDOUT CSV") as copy:
        assert b"".join(copy) == b"=1+1\n"


def test_client_that_stops_reading_is_disconnected(dsn):
    connection = psycopg.connect(
        dsn, sslmode="disable", options="-c cutwise.send_timeout=100ms"
    )
    connection.pgconn.send_query(
        b"SELECT repeat('x', 1000) FROM generate_series(1, 50000)"
    )
    with socket.socket(fileno=os.dup(connection.fileno())) as client:
        client.settimeout(60)
        # The node reads nothing while it sends, so this blocks until it disconnects.
        with pytest.raises(ConnectionError):
            client.sendall(b"H\0\0\0\4" * 10_000_000)
    connection.close()


def test_changed_result_type_names_the_routine_that_makes_drivers_prepare_again(dsn):
    with psycopg.connect(dsn, autocommit=True) as connection:
        connection.execute("CREATE TABLE widened (id int)")
        connection.execute("PREPARE all_columns AS SELECT * FROM widened")
        connection.execute("ALTER TABLE widened ADD note text")
        with pytest.raises(errors.FeatureNotSupported) as failure:
            connection.execute("EXECUTE all_columns")
        assert failure.value.diag.source_function == "RevalidateCachedQuery"
        connection.execute("DROP TABLE widened")
