"""Checks the copied tables of the analytics scenario, and that its load reached what it is meant to test."""

import re
from collections import Counter
from collections.abc import Iterator, Sequence

from analytics_workload import (
    ARCHIVE_LABEL_COUNT,
    ARCHIVE_ROW_COUNT,
    ARCHIVE_RUN_LENGTH,
    RELATIONS,
)
from history import (
    SUCCESS,
    CatalogChange,
    CatalogRead,
    History,
    Operation,
    Probe,
    Violation,
)
from liveness import format_statuses
from safety import COMMON_STATUSES, WRITE_STATUSES, check_status
from workload import EXPIRING_TABLE

UNDEFINED_TABLE = "42P01"
EMPTY_COPY_ROWS = [[0, None]]
COMPLETE_COPY_ROWS = [
    [
        ARCHIVE_ROW_COUNT,
        sum(
            ARCHIVE_RUN_LENGTH * value * (value % ARCHIVE_LABEL_COUNT)
            for value in range(ARCHIVE_ROW_COUNT // ARCHIVE_RUN_LENGTH)
        ),
    ]
]
EXCHANGE_PATTERN = r"\b(?:Reduce|Broadcast|ToHolders|ToOwner|ToNode|Shuffle|Lookup)\b"
OUTCOME_PATTERN = r"Attempt \d+: ([A-Za-z ]*[a-z])"
REQUIRED_EXCHANGES = ["ToHolders", "Lookup"]


def check_copy(change: CatalogChange, reads: list[CatalogRead]) -> Iterator[Violation]:
    """Checks the `reads` of the table that `change` creates.

    Before the final read, a node that a fault has cut off may not know the table.
    """
    yield from check_status(change, WRITE_STATUSES)
    for read in reads:
        yield from check_status(read, COMMON_STATUSES | {UNDEFINED_TABLE})
        if read.status == SUCCESS and change.is_refused():
            yield Violation("refusal", f"{read} finds the table of {change}")
        elif read.rows == COMPLETE_COPY_ROWS:
            continue
        elif read.status == SUCCESS and read.rows != EMPTY_COPY_ROWS:
            yield Violation(
                "atomicity", f"{read}: expected {COMPLETE_COPY_ROWS}, found {read.rows}"
            )
        elif read.status == SUCCESS or read.is_final:
            if change.status == SUCCESS and change.end < read.start:
                claim = "durability" if read.is_final else "freshness"
                yield Violation(claim, f"{read} lacks the rows of {change}")
            elif any(
                other.rows == COMPLETE_COPY_ROWS and other.end < read.start
                for other in reads
            ):
                yield Violation(
                    "monotonicity", f"{read} lacks rows that an earlier query read"
                )


class AnalyticsChecker:
    def __init__(self, history: History) -> None:
        self.history = history
        self.exchange_counts = self.count_plans(EXCHANGE_PATTERN)

    def count_plans(self, pattern: str) -> Counter[str]:
        """Returns, for each text that matches `pattern`, the number of plans that contain it."""
        return Counter(
            text
            for probe in self.list_probes("plan")
            for text in set(re.findall(pattern, str(probe.rows)))
        )

    def list_probes(self, claim: str) -> list[Probe]:
        return [probe for probe in self.history.probes if probe.claim == claim]

    def check_copies(self) -> Iterator[Violation]:
        for change in self.history.catalog_changes:
            reads = [
                read
                for read in self.history.catalog_reads
                if read.object_name == change.object_name
            ]
            yield from check_copy(change, reads)

    def count_expired_rows(self) -> int:
        """Returns a lower bound on the number of rows that retention deleted."""
        inserted_count = sum(
            write.status == SUCCESS and write.changes[0].table == EXPIRING_TABLE
            for write in self.history.writes
        )
        return sum(
            inserted_count - row[0]
            for probe in self.list_probes("expiry")
            for row in probe.rows
        )

    def check_coverage(self) -> Iterator[Violation]:
        history = self.history
        operations: dict[str, Sequence[Operation]] = {
            "CREATE TABLE AS": history.catalog_changes,
            "topology change": self.list_probes("topology"),
        }
        operations |= {
            f"{kind} query": [query for query in history.queries if query.kind == kind]
            for kind in RELATIONS
        }
        for name, attempts in operations.items():
            if not any(attempt.status == SUCCESS for attempt in attempts):
                yield Violation("coverage", f"no {name} succeeded")
        for exchange in REQUIRED_EXCHANGES:
            if not self.exchange_counts[exchange]:
                yield Violation("coverage", f"no plan has a {exchange} exchange")
        if self.count_expired_rows() <= 0:
            yield Violation("coverage", "retention deleted no row")

    def format_summaries(self) -> list[str]:
        return [
            format_statuses("CREATE TABLE AS", self.history.catalog_changes),
            format_statuses("Queries of those tables", self.history.catalog_reads),
            format_statuses("Topology changes", self.list_probes("topology")),
            f"Plans with each exchange: {dict(self.exchange_counts)}",
            f"Plans with each outcome of an attempt: {dict(self.count_plans(OUTCOME_PATTERN))}",
            f"Expired rows: at least {self.count_expired_rows()}",
        ]
