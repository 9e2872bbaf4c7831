"""Sessions that end against their client's will."""

import select

import psycopg
import pytest


def wait_for_disconnect(connection):
    assert select.select([connection], [], [], 30)[0]


def test_idle_session_is_terminated_from_another_node(dsns):
    victim = psycopg.connect(dsns[1], application_name="victim")
    process_id = victim.execute("SELECT pg_backend_pid()").fetchone()[0]
    assert process_id == victim.info.backend_pid
    with psycopg.connect(dsns[0]) as operator:
        rows = operator.execute(
            "SELECT pid, client_addr, pg_terminate_backend(pid) FROM pg_stat_activity"
            " WHERE application_name = %s",
            ["victim"],
        ).fetchall()
        assert rows == [(process_id, "127.0.0.1", True)]
        wait_for_disconnect(victim)
        cursor = operator.execute("SELECT pg_cancel_backend(%s)", [process_id])
        assert cursor.fetchall() == [(False,)]
    with pytest.raises(psycopg.OperationalError, match="administrator command"):
        victim.execute("SELECT 1")


def test_idle_transaction_ends_after_its_timeout(dsn):
    connection = psycopg.connect(dsn)
    connection.execute("SET idle_in_transaction_session_timeout = 50")
    wait_for_disconnect(connection)
    with pytest.raises(psycopg.Error, match="idle_in_transaction_session_timeout"):
        connection.execute("SELECT 1")


def test_connection_closes_when_its_password_has_changed(dsn):
    with psycopg.connect(dsn, autocommit=True) as operator:
        operator.execute("CREATE ROLE rotated PASSWORD 'first'")
        connection = psycopg.connect(dsn, user="rotated", password="first")
        operator.execute("ALTER ROLE rotated PASSWORD 'second'")
        with pytest.raises(psycopg.Error, match="has a new password"):
            connection.execute("SELECT 1")
        assert connection.closed
        operator.execute("DROP ROLE rotated")
