"""What the comparison needs from a workload and from a system."""

from collections.abc import Callable, Iterable, Iterator, Sequence
from pathlib import Path
from typing import Any, NamedTuple, Protocol

import pyarrow as pa
from reference import Record

from peers.network import Network

Rows = Iterable[Sequence[Any]]


class StatementError(Exception):
    """A system failed a statement, or reached the timeout."""


class Statement(NamedTuple):
    sql: str
    # The statement runs on the home of this table, or else on the client's node.
    home_table: str | None = None


# Returns once the whole result has arrived. Its conversion to Python values is lazy, and not timed.
Client = Callable[[Statement], Rows]
# May run other statements before it returns the last one.
Plan = Callable[[Client], Statement]


class Table(NamedTuple):
    name: str
    # Has the columns that may be NULL.
    nullable_columns: frozenset[str]
    # Generates the rows, in the order of time_column if there is one.
    generate_parts: Callable[[], Iterable[pa.Table]]
    key_column: str | None = None
    time_column: str | None = None


class Workload(Protocol):
    bundle: Path
    # Each has its client's node.
    queries: list[Record]
    # The nodes that have rows, for each table that is not copied.
    homes: dict[str, list[str]]
    # Whether the files of a table with a key_column are its hash buckets.
    has_buckets: bool

    def list_coordinators(self) -> set[str]:
        """Returns the nodes that receive statements."""

    def list_node_tables(self, node: str) -> Iterator[Table]:
        """Returns the tables that the partial queries of `node` read."""

    def list_copied_tables(self, node: str) -> Iterator[Table]:
        """Returns the tables that the coordinator `node` joins with gathered rows."""

    def list_file_tables(self, index: int) -> Iterator[Table]:
        """Returns one part of each table. There are as many parts as nodes."""

    def list_plans(self, system_name: str, query: Record) -> list[Plan]:
        """Returns each plausible rewrite of `query` for a peer."""

    def is_peer_answer_expected(self, query: Record, rows: list[Any]) -> bool: ...


class Deployment(NamedTuple):
    network: Network
    workload: Workload
    # The server's executable or installation directory.
    program: Path
    timeout_seconds: int


class System(NamedTuple):
    version: str
    # Takes the client's node, and opens the connections that its statements need.
    open_client: Callable[[str], Client]
