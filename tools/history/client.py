"""Sends one operation at a time to a node, over the PostgreSQL protocol.

`Operation.interruption` selects how the client makes a request fail:

- `cancel` sends a cancel request, and `disconnect` closes the socket, after `interruption_delay`;
- `timeout` sets `statement_timeout` to that delay;
- `abandon` closes the connection in an open transaction, or before the end of a COPY's data;
- `malformed_row` ends a COPY with a row that is not valid.
"""

import os
import socket
import time
from contextlib import suppress
from threading import Timer
from typing import Any

import psycopg
from history import ABANDONED, CONNECTION_LOST, NOT_CONNECTED, SUCCESS, Operation, Write

Connection = psycopg.Connection[Any]


def shut_down_socket(connection: Connection) -> None:
    with (
        suppress(OSError, psycopg.Error),
        socket.socket(fileno=os.dup(connection.fileno())) as duplicate,
    ):
        duplicate.shutdown(socket.SHUT_RDWR)


def cancel_statement(connection: Connection) -> None:
    with suppress(psycopg.Error):
        connection.cancel_safe()


def copy_rows(connection: Connection, write: Write) -> None:
    change = write.changes[0]
    home_field = f"\t{write.node}" if write.connected_node else ""
    with connection.cursor().copy(write.sql) as copy:
        copy.write(
            "".join(
                f"{change.batch}\t{key}\t{amount}{home_field}\n"
                for key, amount in change.added
            )
        )
        if write.interruption == "malformed_row":
            copy.write("0\t0\tmalformed\n")
        elif write.interruption == "abandon":
            shut_down_socket(connection)


TIMED_INTERRUPTIONS = {"cancel": cancel_statement, "disconnect": shut_down_socket}


class Client:
    """A connection to one node, which is opened again after any error or interruption."""

    def __init__(self, dsn: str, origin: float) -> None:
        self.dsn = dsn
        self.origin = origin
        self.connection: Connection | None = None
        self.notices: list[str] = []

    def open_connection(self) -> Connection:
        if self.connection is None:
            self.connection = psycopg.connect(self.dsn, autocommit=True)
            self.connection.add_notice_handler(
                lambda notice: self.notices.append(
                    f"{notice.severity}: {notice.message_primary}"
                )
            )
            self.connection.execute("SET statement_timeout = '60s'")
        return self.connection

    def execute_operation(self, operation: Operation) -> None:
        """Sends `operation.sql`, and stores the times and the reply in `operation`."""
        self.notices = operation.notices
        failure_status = NOT_CONNECTED
        timer = None
        operation.start = time.monotonic() - self.origin
        try:
            connection = self.open_connection()
            if operation.interruption == "timeout":
                connection.execute(
                    f"SET statement_timeout = {max(1, round(1000 * operation.interruption_delay))}"
                )
            elif interrupt := TIMED_INTERRUPTIONS.get(operation.interruption):
                timer = Timer(operation.interruption_delay, interrupt, [connection])
                timer.start()
            failure_status = CONNECTION_LOST
            self.send_request(connection, operation)
        except psycopg.Error as error:
            operation.end = time.monotonic() - self.origin
            operation.status = error.sqlstate or failure_status
            operation.message = str(error)
            # libpq does not expose the SQLSTATE of a failed login.
            if "password authentication failed" in operation.message:
                operation.status = "28P01"
        if timer is not None:
            timer.cancel()
            timer.join()
        if operation.interruption == "abandon" and not operation.is_refused():
            operation.status = ABANDONED
        if operation.status != SUCCESS or operation.interruption:
            self.close()

    def send_request(self, connection: Connection, operation: Operation) -> None:
        operation.start = time.monotonic() - self.origin
        if isinstance(operation, Write) and operation.sql.startswith("COPY"):
            copy_rows(connection, operation)
            operation.end = time.monotonic() - self.origin
            return
        cursor = connection.execute(operation.sql)
        operation.end = time.monotonic() - self.origin
        if cursor.description:
            operation.columns = [column.name for column in cursor.description]
            operation.rows = [list(row) for row in cursor]

    def close(self) -> None:
        if self.connection is not None:
            self.connection.close()
            self.connection = None
