"""psycopg in its default transaction mode."""

from datetime import UTC, date, datetime, timedelta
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
