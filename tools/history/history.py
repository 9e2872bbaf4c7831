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
    rows: list[list[Any]] = field(default_factory=list)

    def format_interval(self) -> str:
        return f"at {self.node} [{self.start:.3f}, {self.end:.3f}] ({self.status})"


@dataclass(kw_only=True)
class Write(Operation):
    """One transaction. A node's writes are sent one at a time, in `sequence` order."""

    sequence: int
    changes: list[Change]

    def is_refused(self) -> bool:
        return self.status not in (SUCCESS, CONNECTION_LOST, "40003")

    def __str__(self) -> str:
        return f"write {self.sequence} {self.format_interval()}"


@dataclass(kw_only=True)
class Query(Operation):
    kind: str
    tables: list[str]
    homes: list[str]
    variables: list[int] = field(default_factory=list)
    evidence: list[tuple[int, int]] = field(default_factory=list)

    def __str__(self) -> str:
        return f"{self.kind} query {self.format_interval()}"


@dataclass
class History:
    nodes: list[str]
    writes: list[Write] = field(default_factory=list)
    queries: list[Query] = field(default_factory=list)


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
            else:
                history.queries.append(Query(**record))
    return history
