"""A libpq connection on an event loop.

psycopg's own connections wake up ten times a second while they wait. With thousands of statements in flight, that saturates the driver's machine.
"""

import asyncio
import select
from typing import Any

import psycopg
from cluster import CONNECT_TIMEOUT_SECONDS, Cluster
from psycopg import pq
from psycopg.adapt import Transformer
from psycopg.pq.abc import PGresult


def load_rows(result: PGresult) -> list[tuple[Any, ...]]:
    transformer = Transformer()
    transformer.set_pgresult(result)
    return transformer.load_rows(0, result.ntuples, tuple)


class Connection:
    def __init__(self, dsn: str) -> None:
        self.handle = pq.PGconn.connect_start(dsn.encode())

    async def wait_for_socket(self, is_writing: bool) -> None:
        loop, socket = asyncio.get_running_loop(), self.handle.socket
        is_ready = asyncio.Event()
        (loop.add_writer if is_writing else loop.add_reader)(socket, is_ready.set)
        try:
            await is_ready.wait()
        finally:
            (loop.remove_writer if is_writing else loop.remove_reader)(socket)

    async def complete_handshake(self) -> None:
        status: int = pq.PollingStatus.WRITING
        while status != pq.PollingStatus.OK:
            if self.handle.status == pq.ConnStatus.BAD:
                raise psycopg.OperationalError(self.handle.get_error_message())
            await self.wait_for_socket(status == pq.PollingStatus.WRITING)
            status = self.handle.connect_poll()
        self.handle.nonblocking = 1

    async def execute_statement(self, sql: str) -> PGresult:
        """Returns the last result of `sql`, or raises its error."""
        handle, results = self.handle, []
        try:
            handle.send_query(sql.encode())
            while handle.flush():
                await self.wait_for_socket(is_writing=True)
            while True:
                while handle.is_busy():
                    await self.wait_for_socket(is_writing=False)
                    handle.consume_input()
                if (result := handle.get_result()) is None:
                    break
                results.append(result)
        except psycopg.OperationalError:
            # The node may have sent an error before it closed the connection.
            if not results or results[-1].status != pq.ExecStatus.FATAL_ERROR:
                raise
        for result in results:
            if result.status == pq.ExecStatus.FATAL_ERROR:
                raise psycopg.errors.error_from_result(result)
        return results[-1]

    def is_idle(self) -> bool:
        """A connection to a node that has stopped is readable."""
        if self.handle.status != pq.ConnStatus.OK:
            return False
        poller = select.poll()
        poller.register(self.handle.socket, select.POLLIN)
        return not poller.poll(0)

    def close(self) -> None:
        self.handle.finish()


async def open_connection(cluster: Cluster, node: str) -> Connection:
    """Raises SQLSTATE 08001 on any failure, because no statement was submitted."""
    connection = Connection(cluster.get_dsn(node))
    try:
        await asyncio.wait_for(connection.complete_handshake(), CONNECT_TIMEOUT_SECONDS)
        for statement in cluster.list_set_statements({}):
            await connection.execute_statement(statement)
    except (psycopg.Error, TimeoutError) as error:
        connection.close()
        raise psycopg.errors.SqlclientUnableToEstablishSqlconnection(
            str(error) or f"no connection within {CONNECT_TIMEOUT_SECONDS} s"
        ) from error
    return connection
