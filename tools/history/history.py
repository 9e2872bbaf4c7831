"""The record of client requests and replies, and its JSON Lines format.

Times are seconds since the start of the load, from the recorder's monotonic clock.
"""

import gzip
import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

# An operation's status is one of these, or the SQLSTATE of its error.
SUCCESS = "ok"
NOT_CONNECTED = "not_connected"
CONNECTION_LOST = "connection_lost"
# The client closed its connection before it requested a commit.
ABANDONED = "abandoned"
UNKNOWN_OUTCOMES = (CONNECTION_LOST, "40003")

Row = tuple[int, int]
"""A key and an amount. In `factors`, the key is 2 * variable + state, and the amount is the weight."""


@dataclass
class Change:
    """The effect of one statement on one batch, which is the rows of one INSERT."""

    table: str
    batch: int
    removed: list[Row]
    added: list[Row]

    def get_delta(self) -> tuple[int, int]:
        """Returns the change of the row count and of the sum of amounts."""
        amount = sum(row[1] for row in self.added) - sum(row[1] for row in self.removed)
        return len(self.added) - len(self.removed), amount


@dataclass(kw_only=True)
class Operation:
    node: str
    sql: str = ""
    scheduled: float = 0.0
    start: float = 0.0
    end: float = 0.0
    status: str = SUCCESS
    message: str = ""
    notices: list[str] = field(default_factory=list)
    columns: list[str] = field(default_factory=list)
    rows: list[list[Any]] = field(default_factory=list)
    # How the client makes the request fail, and after how many seconds. See client.py.
    interruption: str = ""
    interruption_delay: float = 0.0

    def get_connected_node(self) -> str:
        return self.node

    def is_refused(self) -> bool:
        return self.status not in (SUCCESS, *UNKNOWN_OUTCOMES)

    def format_interval(self) -> str:
        return f"at {self.node} [{self.start:.3f}, {self.end:.3f}] ({self.status})"


@dataclass(kw_only=True)
class Write(Operation):
    """One transaction on the home `node`. A fragment's writes are sent one at a time, in `sequence` order."""

    sequence: int
    changes: list[Change]
    attempt_count: int = 1
    # For a routed write, the node that the client sends it to.
    connected_node: str = ""

    def get_connected_node(self) -> str:
        return self.connected_node or self.node

    def __str__(self) -> str:
        route = f" through {self.connected_node}" if self.connected_node else ""
        return f"write {self.sequence}{route} {self.format_interval()}"


@dataclass(kw_only=True)
class DistributedWrite(Operation):
    """A transaction through `node` that adds `write_id` to `tables` on `homes`, or deletes it."""

    kind: str
    write_id: int
    homes: list[str]
    tables: list[str]

    def __str__(self) -> str:
        return f"{self.kind} {self.write_id} on {self.homes} {self.format_interval()}"


@dataclass(kw_only=True)
class Query(Operation):
    kind: str
    tables: list[str]
    homes: list[str]
    variables: list[int] = field(default_factory=list)
    evidence: list[tuple[int, int]] = field(default_factory=list)
    literals: list[int] = field(default_factory=list)
    # The homes of each pinned table. Other tables have a fragment on each of `homes`.
    pinned_homes: dict[str, list[str]] = field(default_factory=dict)
    is_burst: bool = False
    # Whether the query reads only those of `homes` that `cutwise.nodes` lists as readable.
    is_readable_only: bool = False
    # The transaction or restore point whose snapshot it reads. An answer has the times of that snapshot.
    snapshot_name: str = ""

    def list_read_homes(self) -> list[str]:
        if self.is_readable_only:
            return [row[1] for row in self.rows if row[0] == "readable"]
        return self.homes

    def __str__(self) -> str:
        return f"{self.kind} query {self.format_interval()}"


@dataclass(kw_only=True)
class CatalogChange(Operation):
    """The statement that takes a table, view or role from `version` - 1 to `version`."""

    object_name: str
    version: int

    def __str__(self) -> str:
        return f"{self.sql!r} {self.format_interval()}"


@dataclass(kw_only=True)
class CatalogRead(Operation):
    """A query of a table or view, or a request as a role with `password`."""

    object_name: str
    password: str = ""
    is_http: bool = False
    # For a session that was open before this read began, the version of the role at its login.
    login_version: int = 0
    is_final: bool = False

    def __str__(self) -> str:
        protocol = "HTTP" if self.is_http else "SQL"
        login = f" with password {self.password!r}" if self.password else ""
        if self.login_version:
            login = f" in a session of version {self.login_version}"
        return f"{protocol} use of {self.object_name}{login} {self.format_interval()}"


@dataclass(kw_only=True)
class Probe(Operation):
    """A request whose reply liveness.py checks against `claim`."""

    claim: str

    def __str__(self) -> str:
        return f"{self.sql[:80]!r} {self.format_interval()}"


@dataclass
class History:
    nodes: list[str]
    writes: list[Write] = field(default_factory=list)
    queries: list[Query] = field(default_factory=list)
    catalog_changes: list[CatalogChange] = field(default_factory=list)
    catalog_reads: list[CatalogRead] = field(default_factory=list)
    probes: list[Probe] = field(default_factory=list)
    distributed_writes: list[DistributedWrite] = field(default_factory=list)


@dataclass(frozen=True)
class Violation:
    claim: str
    evidence: str


def format_operation(operation: Operation) -> str:
    return json.dumps(operation, default=vars) + "\n"


def read_history(path: Path, nodes: list[str]) -> History:
    history = History(nodes)
    with gzip.open(path, "rt") as lines:
        for record in map(json.loads, lines):
            if "changes" in record:
                record["changes"] = [Change(**change) for change in record["changes"]]
                history.writes.append(Write(**record))
            elif "write_id" in record:
                history.distributed_writes.append(DistributedWrite(**record))
            elif "version" in record:
                history.catalog_changes.append(CatalogChange(**record))
            elif "object_name" in record:
                history.catalog_reads.append(CatalogRead(**record))
            elif "claim" in record:
                history.probes.append(Probe(**record))
            else:
                history.queries.append(Query(**record))
    return history
