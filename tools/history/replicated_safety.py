"""The statements on a replicated table, and their check against the promises.

Each write inserts its number into the replicated `ledger`, the fragmented `marks`, or
both. So an answer names its snapshot.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass

from history import SUCCESS, Operation, Violation

SCHEMA = (
    (
        "CREATE TABLE ledger (number bigint PRIMARY KEY, total bigint, padding text) "
        "WITH (distribution = 'replicated')"
    ),
    "INSERT INTO ledger VALUES (-1, 0, '')",
    "CREATE TABLE marks (number bigint)",
)
LEDGER_QUERY = "SELECT 0, number, total FROM ledger"
# Every node joins its marks with its own copy of the ledger.
GRID_QUERY = (
    f"{LEDGER_QUERY} UNION ALL SELECT 1, number, 0 FROM marks UNION ALL "
    "SELECT 2, marks.number, count(*) FROM marks, ledger GROUP BY marks.number"
)
LARGE_PADDING = (
    "(SELECT string_agg((i * i * i % 99991)::text, '') "
    "FROM generate_series(1::bigint, 9000) AS i)"
)
INSERT = "INSERT INTO ledger (number, total, padding) VALUES ({number}, 0, '')"
MARK = "INSERT INTO marks VALUES ({number})"
# The statements of each kind of write, which form one transaction.
WRITE_KINDS = {
    "ledger": [INSERT],
    "large": [INSERT.replace("''", LARGE_PADDING)],
    "increment": ["UPDATE ledger SET total = total + 1 WHERE number = -1", INSERT],
    "marks": [MARK],
    "both": [MARK, INSERT],
    "column": ["ALTER TABLE ledger ADD COLUMN extra_{number} text", INSERT],
    "rebuild": [
        "ALTER TABLE ledger RENAME TO old_ledger",
        (
            "CREATE TABLE ledger WITH (distribution = 'replicated') AS "
            "SELECT number, total, padding FROM old_ledger"
        ),
        "ALTER TABLE ledger ADD PRIMARY KEY (number)",
        "DROP TABLE old_ledger",
        INSERT,
    ],
}
# A full disk, overload, a conflict, and a node that is stopping or unreachable.
REFUSAL_PREFIXES = ("53", "40001", "57", "not_connected", "connection_lost", "40003")


@dataclass(kw_only=True)
class LedgerWrite(Operation):
    number: int
    kind: str

    def __str__(self) -> str:
        return f"{self.kind} write {self.number} {self.format_interval()}"


def build_answer(writes: list[LedgerWrite], reads_marks: bool) -> list[list[int]]:
    total = sum(write.kind == "increment" for write in writes)
    rows = [[0, write.number, 0] for write in writes if write.kind != "marks"]
    rows.append([0, -1, total])
    ledger_row_count = len(rows)
    for write in writes:
        if reads_marks and write.kind in ("marks", "both"):
            rows += [[1, write.number, 0], [2, write.number, ledger_row_count]]
    return sorted(rows)


def check_query(
    query: Operation, writes: dict[int, LedgerWrite], read_times: dict[int, float]
) -> Iterator[Violation]:
    description = f"the query {query.format_interval()}"
    numbers = {row[1] for row in query.rows} - {-1}
    snapshot = [writes[number] for number in numbers if number in writes]
    reads_marks = query.sql == GRID_QUERY
    if sorted(query.rows) != build_answer(snapshot, reads_marks):
        yield Violation("exactness", f"{description} differs from its snapshot")
    last_start = max((write.start for write in snapshot), default=-math.inf)
    for number, write in writes.items():
        if number in numbers:
            if write.is_refused() or write.start > query.end:
                yield Violation("refusal", f"{description} has {write}")
            read_times.setdefault(number, query.end)
        elif reads_marks or write.kind != "marks":
            if write.status == SUCCESS and write.end < query.start:
                yield Violation("freshness", f"{description} lacks {write}")
            elif write.status == SUCCESS and write.end < last_start:
                yield Violation("order", f"{description} lacks {write}")
            elif read_times.get(number, math.inf) < query.start:
                yield Violation("monotonicity", f"{description} lacks {write}")


def check_ledger(
    writes: list[LedgerWrite], queries: list[Operation]
) -> Iterator[Violation]:
    writes_by_number = {write.number: write for write in writes}
    read_times: dict[int, float] = {}
    for query in sorted(queries, key=lambda query: query.end):
        if query.status == SUCCESS:
            yield from check_query(query, writes_by_number, read_times)
    for operation in (*writes, *queries):
        if not operation.status.startswith((SUCCESS, *REFUSAL_PREFIXES)):
            yield Violation(
                "errors", f"{operation.format_interval()}: {operation.message}"
            )
