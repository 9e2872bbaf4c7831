"""The privileges that each kind of statement needs.

They are PostgreSQL's. Under `scripts/with-postgres` they are checked against it too.
"""

import os

import psycopg
import pytest

PRIVILEGES = {"SELECT", "INSERT", "UPDATE", "DELETE", "TRUNCATE"}
UPSERT = "INSERT INTO guarded VALUES (1, 1) ON CONFLICT"
CASES = {
    "SELECT count(*) FROM guarded": {"SELECT"},
    "EXPLAIN SELECT 1 FROM guarded WHERE false": {"SELECT"},
    "WITH guarded AS (SELECT 1) SELECT * FROM guarded": set(),
    "SELECT * FROM published": set(),
    "SELECT * FROM published, public.guarded": {"SELECT"},
    "COPY guarded TO STDOUT": {"SELECT"},
    "COPY guarded FROM STDIN": {"INSERT"},
    "INSERT INTO guarded VALUES (1, 1) RETURNING 1": {"INSERT"},
    "INSERT INTO guarded VALUES (1, 1) RETURNING *": {"INSERT", "SELECT"},
    "INSERT INTO guarded SELECT * FROM guarded": {"INSERT", "SELECT"},
    f"{UPSERT} DO NOTHING": {"INSERT"},
    f"{UPSERT} (id) DO NOTHING": {"INSERT", "SELECT"},
    f"{UPSERT} (id) DO UPDATE SET total = 2": {"INSERT", "SELECT", "UPDATE"},
    "UPDATE guarded SET total = 1": {"UPDATE"},
    "UPDATE guarded SET total = total + 1": {"UPDATE", "SELECT"},
    "UPDATE guarded SET total = (SELECT id)": {"UPDATE", "SELECT"},
    "UPDATE guarded SET total = published.id FROM published": {"UPDATE"},
    "DELETE FROM guarded": {"DELETE"},
    "DELETE FROM guarded WHERE id = 1": {"DELETE", "SELECT"},
    "DELETE FROM guarded WHERE EXISTS (SELECT 1 WHERE id = 1)": {"DELETE", "SELECT"},
    "DELETE FROM guarded WHERE id IN (SELECT id FROM published)": {"DELETE", "SELECT"},
    "DELETE FROM guarded RETURNING total": {"DELETE", "SELECT"},
    "TRUNCATE guarded": {"TRUNCATE"},
}


@pytest.fixture(scope="module")
def sessions(dsns):
    """The sessions of an administrator and of a role without privileges, on each server."""
    pairs = []
    for dsn in filter(None, [os.environ.get("POSTGRES_DSN"), dsns[0]]):
        administrator = psycopg.connect(dsn, autocommit=True)
        administrator.execute(
            "CREATE TABLE guarded (id integer PRIMARY KEY, total integer);"
            "CREATE VIEW published AS SELECT id FROM guarded;"
            "GRANT SELECT ON published TO PUBLIC;"
            "CREATE USER clerk PASSWORD 'example'"
        )
        clerk = psycopg.connect(
            dsn,
            dbname=administrator.info.dbname,
            user="clerk",
            password="example",
            options="-c cutwise.scope=local",
        )
        pairs.append((administrator, clerk))
    yield pairs
    for administrator, clerk in pairs:
        administrator.close()
        clerk.close()


def is_permitted(connection, statement):
    try:
        if statement.startswith("COPY"):
            with connection.cursor().copy(statement) as copy:
                if "STDOUT" in statement:
                    list(copy)
        else:
            connection.execute(statement)
    except psycopg.errors.InsufficientPrivilege:
        return False
    finally:
        connection.rollback()
    return True


@pytest.mark.parametrize("statement", CASES)
def test_statement_needs_exactly_its_privileges(sessions, statement):
    required = CASES[statement]
    for administrator, clerk in sessions:
        for granted in [required, *(PRIVILEGES - {name} for name in required)]:
            grants = "".join(f"; GRANT {name} ON guarded TO clerk" for name in granted)
            administrator.execute(f"REVOKE ALL ON guarded FROM clerk{grants}")
            expected = granted == required
            assert is_permitted(clerk, statement) == expected, (clerk, granted)
